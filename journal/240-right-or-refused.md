# Right, or refused: what libc keeps for a process

## The problem

Version 0.2 listed a dozen ways in which a race-free threads program could differ from its native run without a word. Small
programs, each compared with its native run, found three more. Each now gives the native answer, stops the job with the reason, or is in
[one list](../docs/reference/LIMITS.md#what-can-still-give-a-wrong-answer-without-a-word) as a data race or as something that no runtime can see.

## What was wrong, and what was done

| What differed | Cause | Now |
|---|---|---|
| A `chdir` or `setenv` just before a thread's end, or before a write to a pipe, was lost | Three places each had a list of what to do before a publication, and two were short | Right |
| A signal handler that was set after the threads existed held only for its setter | Handlers were copied once, at creation | Right: each is a setting. A signal can overtake the settings, so it brings its sender's handler along, and the later one holds |
| `std::set_terminate` and its kin | Globals of the C++ library | Right: they are settings too |
| A key's destructor crashed the runtime once its thread had created another | libc runs it just above the shared frames. The runtime took that for a private stack, and then grew into them | Right |
| Another thread's line came between the lines of one `printf` | Output was cut at line ends, since only `fwrite` was stood in for | Right: it is cut only between calls. That replaced the special case of binary records |
| Threads that took turns at `rand` got other numbers | A thread kept its batch | Right: it gives the rest back before it synchronises. That replaced the count of seedings |
| `strtok` could not go on in another thread | libc's pointer | Right |
| A child did not see stores to a mapped file | Nothing wrote them back | Right |
| A mapping missed a write by a deputy or a signal handler, or was made within a section under `continue` | None of them can take the lock of the list of mappings | Refused |
| A fault that `mprotect` should have raised never came | Protection is the runtime's own | Refused, if the executable has a handler for it |
| `copyin` in a library that was loaded with `dlopen` copied other memory | Its thread-local data lay in libc's heap, which has the same addresses in every process | Refused: that data now has addresses that no other thread maps |
| Synchronising within `flockfile(stdout)` | The output so far must go out, and others could follow it | Refused |

## What was not done

**A lock for each `rand`** would also make threads that draw at once use exactly the first so many numbers. POSIX does not ask `rand` to
work from several threads at once, and a random boundary of a million cells would cost a million sections. So that case is listed as a race.

**Refusing all system calls on a mapped file** would remove about 600 of the 1,400 lines of `mappings/`. But the independent check promises
that a mapping and its file agree: its client `folios` mixes stores with `pread` and `pwrite` in 20 scenarios with faults, and so do five of its scenes. Those tests are
not wrong, so the emulation stays, and only its gaps are refused.

## A wrong step

Once a write to a pipe posted the settings, `popen` posted the private copy of the environment that it makes for its child. Settings are now left alone during that call.
