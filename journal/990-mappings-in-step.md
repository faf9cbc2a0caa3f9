# 990. Keeping mappings in step with their files

A mapping is a copy of its file. The code that kept the two in agreement guessed in several places: where a call had been from the offset afterwards, that a file was unchanged from its time, and that nobody could read one without a name.
Those guesses are gone. Each bug has a file `files-*` in [bugs](bugs).

## Calls at a descriptor's offset

A lock around each call would be exact, but the call would then store to the program's buffer within a section of the runtime's, and a `sendfile` could sleep there. Writing back all of the file for each `read` is quadratic.
So each thread lists its call's length, and writes back as much from the offset as is listed in all (`offsets.rs`). That is two more sections for each `read` or `write` of a file that is mapped for writing, once there is a second thread.

## Other programs

The wait for a child and `MS_INVALIDATE` now read every shared mapping's file again, where they looked at its time first. A program that maps gigabytes and runs many children pays for that.

While a child may be running, a write to a pipe or socket, a named semaphore's post, a file lock and `kill` write mappings back, and their counterparts catch up (`outsiders.rs`). That is a pass over those mappings for each such call.
A program that streams from `popen` beside a mapped input of gigabytes would never end. So it is done for objects of `/dev/shm` and `memfd_create`, and for 1 MB of other files. Looking into the children's `/proc/PID/maps` would not
do: a child maps a file after it is told, and unmaps it before it answers.

## Knowing the file

A mapping for reading has a real mapping of one page as its pin (`pins.rs`). A descriptor would have been simpler, but the runtime has 24 under the usual limit. Jobs that restart have no pins.

## Other costs

A private mapping that cannot be stored to is listed like a shared one, so a call on another thread's descriptor then takes a second round trip. `fflush(NULL)` takes two for each thread that has files.
An exit writes back files that have no name, as scratch files have. The process of an ended thread stays while such a file of its is mapped.

## What is left

- A running child that shares a larger file, or that is told nothing but by the mapping itself. That is a known bug.
- What threads print to a redirected `stdout` whose file is mapped. It is sent from places that can take no lock. That has [since been mended](bugs/files-mapping_misses_what_a_thread_prints_to_its_file.md).
- With `restart`, a mapping for reading loses sight of a file that is renamed, and before Linux 6.6 may take the next file on overlayfs for one that is removed.
