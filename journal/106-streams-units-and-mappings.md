# Streams, units and mappings that threads share

[Errands](105-errands.md) carry a system call easily, since a table already says what each argument is. What libraries keep in
front of a descriptor is harder. In each case below, only the chosen design was built.

## A `FILE`

Standing in for every function of stdio is not enough: `putc_unlocked` and `feof_unlocked` are macros that reach into the
structure. Putting the structure in shared memory would need its lock, and libc's list of streams, to be shared too.

But another thread's touch of a `FILE` already faulted. So each stream now gets a page of its own, and the fault builds a
`fopencookie` stream *at the same address*: `malloc` is ours, and is told what to answer. Every function and macro then works.

An unbuffered proxy alone would cost a round trip for each `putc`. So it gathers writes until its thread next synchronises or
makes a system call, which no correct program can notice. It is thrown away at that point, so its flags are never stale, and an
address that is used again for another stream needs no care. Reads cannot be gathered in the same way, since another thread
must get the next line. They go ahead only while the deputy holds the stream's lock, and the rest is pushed back.

The first version did not tell the real stream of a `clearerr` that followed a failed flush. Now each visit carries the flags both ways.

## A Fortran unit

A unit is named by a number, which says nothing of an owner, and `INQUIRE` by file name must find any. So all units are `main`'s.
A statement's block of parameters is copied by a table of its fields. Errors are always caught in the deputy and raised again
in the caller, since a deputy that called `exit` would run the program's destructors.

The deputy must not touch shared memory, and libgfortran did in two ways. Units that `main` opened were in the shared heap, so
what the library allocates during a statement is now private. And it reads the environment, for scratch files and for the language
of a message, so a deputy is shown other answers there. One way is left. If the executable itself names `stdin`, that variable lies
among its globals, and a thread's `READ` of unit 5 may then end the job.

Namelists and derived types' own procedures would run in the wrong process, and stop the job. Units 6 and 0 stay in their thread
unless the program opens them, so both work when printing.

## Two mappings of one file

Each mapping was a copy, and missed the other's stores without a word. Comparing both with the file at every synchronisation
would be slow, and still wrong within one thread. Stopping the job would stop the many programs in which each thread maps the
whole file and writes its own slice.

Now a mapping that lies within a writable one *is* that memory, and each page has a count. Two threads that map at once each
make a copy, and the later one drops its own. Other overlaps earn a warning and not a stop, since a program that maps a growing file
again seldom uses the old mapping. Slices that share only their end pages get no warning.

## Still wrong, with no stop

- A mapping does not show what other programs write to its file, until it is mapped again.
- In a job that outlives its workers, another thread's write-back can briefly undo an `msync` made inside a section.
- `fflush(NULL)` does not reach streams that belong to a third thread.
- A stream or a unit that a deputy writes does not refresh a mapping of its file. A stream stops the job if the file is mapped already.
