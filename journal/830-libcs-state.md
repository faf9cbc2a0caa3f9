# What libc keeps for a process

Each thread is a process, so whatever libc or C++'s library keeps in its globals or its heap was that thread's alone. No one design ends that. These four cover what was found.

| Kind of state | Design | Used for |
|---|---|---|
| A small value | a setting, which is posted and followed | C++'s global locale, those of the standard streams, `getopt`'s variables |
| The effect of a call | the job lists the call, and each process repeats it | `printf`'s conversions, `gettext`'s domains |
| An object that never changes | a replica at addresses of the job's, built at the first fault | `locale_t` |
| An object that changes | it is in one process at a time, and others ask that | `iconv_t`, the generators |

## Random numbers

Batches ([422](422-preloads-shortcuts-again.md)) cannot give the native numbers: one thread may end while another holds earlier ones. A round trip for each draw does, but then
a Monte Carlo tutorial does not end in 45 s. Now one thread *borrows* the generator and steps it in its own process, and the next that wants a number recalls it by an RPC.
No design can do much better: a thread that draws without asking must have the very next number, and only one can.
Threads that draw at once so take turns in bursts, as they do at glibc's lock.

Four threads that draw ten million numbers, and then `main` as many, took 1.6 s where they had taken 1.7, and 2.9 s for 4.4 at 2 ms apart. Those are single runs on a loaded machine.
Threads that compute much between draws lose by it: only the borrower goes on without a round trip. With 12 µs of work between draws, four threads took 5 to 11 times as long as with batches. They should use `rand_r` or `erand48`, and the job says so.

## Locales

To let `newlocale` allocate in the shared heap would not do, since libc caches the files that it has mapped, and adds private converters to them. A replica has a copy of libc's record and of the
files, and `nl_langinfo_l`, `wctype_l` and `wctrans_l` give pointers into that. It relies on the first three fields of glibc's `struct __locale_data`. It costs each thread that uses it a copy of the
files, at most a few megabytes. What plain `wctype` returns is still the calling thread's own.

A `std::locale` is in the shared heap already, and its count is changed by trapped atomics. But a thread follows a setting within the runtime, where those are not atomic, so a locale that is put in force
is given a count that never runs out, and its facets are never destroyed. Each stream that is made changes that count several times. As atomics of the job's those took over 5 ms a stream, so the trap now passes over them.

## Fork handlers

They ran within the runtime, where a mutex is libc's and excludes nobody. To repeat their registration in each process would have made two threads race in them. They are kept in a record, as exit handlers are,
and run as the program's code.
