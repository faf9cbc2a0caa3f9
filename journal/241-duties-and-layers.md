# One list of duties, and layers

## The problem

In `preload`, 29 files imported each other in one cycle, there were seven smaller cycles, and no file had a unit test. The cause was real. Each service must act
before the program synchronises, and several must synchronise, or send an errand, to do their own work. It had a cost in answers: a write to a pipe and a thread's end each had a shorter
list of their own, and [lost settings](240-right-or-refused.md).

## The options

| | For | Against |
|---|---|---|
| Put every service below the list, and give them a quieter way to publish | No indirection | Atomics and OpenMP have duties too, and are built on synchronisation. Each would be cut in two, with its state below and its reasons above |
| Let each service register itself | No list to keep | The order matters, and could be read nowhere |
| **Keep the list at the top, and hand it down once** | One short file shows all of it, in order | Four pointers to functions |

The last was built: `duties.rs` has the list, and `synchronisation.rs` names no service. The other cycles came of things that lay in the wrong file, such as
`raise` beside the errands that carry signals, or the fields of a `FILE` beside its proxy. `threads/` held five sixths of the crate and so said nothing. Its parts are now the crate's layers.
With it went the stand-ins for processors other than x86-64, which had never been compiled.

## How it is kept so

`crates/preload/tests/layers.rs` reads the imports as text, and fails if two modules of one folder reach each other, or if one service imports another. It does not count a folder's `mod.rs` against
its own files, and cannot see a call through a method or a pointer.

The crate had unit tests switched off, for fear of a test program that has its own `malloc` and `__libc_start_main`. That was a wrong guess: outside a job each stand-in hands its call on to libc.
