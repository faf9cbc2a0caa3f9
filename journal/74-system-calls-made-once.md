# System calls are made once, on private copies

## The problem

The trap of [entry 40](40-trapping-system-calls.md) touched the pages that a call might use, and repeated the call
if it still failed with `EFAULT`. Three programs showed that neither half was sound.

- `waitpid` reaps the child and only then stores its status. If the page was recalled during the wait, the repeat found no child.
- `fprintf("%s")` of 24 MB with `--cache 8M` failed, since touching the end of the string evicted its start.
- A child of `fork` was given a guess of what it would need: the globals, and the first megabyte of each class of small
  blocks. `execl` with an argument in a 16 KB block got `EFAULT`.

## The options

- **Pin the pages during the call.** A recall would wait for a `read` that may never return, and a buffer can be larger
  than the cache. Not built.
- **Repeat only the calls that are harmless to repeat.** That leaves the others, and the large buffers. Not built.
- **Private copies,** as ranks always had for `read` and `write`. Chosen. It needs to know what each argument is, so
  `trap/signature.rs` says that for some 190 calls. The same table says which arguments are descriptors.

The handler makes such a call itself, and copies back only the bytes that the kernel changed. For a call or an `ioctl`
that is not in the table it still opens the pages first, but `EFAULT` now stops the job. An `ioctl`'s number encodes a
size, which would have covered most of them, but some write far beyond it.

A child of `fork` needs no guess now. Its parent waits for the `exec` anyway, and meanwhile sends it each page that it
faults on. `posix_spawn` is given private copies and a private stack.

It costs a little. In three runs each at load 40, in microseconds of a thread's processor time, a `pread` of 64 bytes into a
global took 4.7 to 4.9 before and 5.0 to 5.4 after (0.7 natively). An `open` and a `close` took 9.1 to 9.7, and 10.9 to 11.8
after (2.7 natively). That includes the changes of the next two entries.

## A register that was not in use

For a call that has no signature, each of the six registers is taken for a possible pointer, and its page is opened. `timer_delete` had none. In one random program an unused
register held the first address of the job's space, which is shared but had not been dealt, and so the thread crashed. Now only dealt addresses are opened, and more calls that take no
pointer have signatures (`leftovers.c`). The tests had left those registers to chance.

## Why the tests missed it

The one test of a recall used `poll`, which is harmless to repeat: it was written to show that the repeat worked, and not
to ask when it could not. No test gave a system call a buffer larger than the cache except through `read` and `write`,
which had stand-ins of their own. The test of `fork` used string constants. In each case the test took the one path that
the code had been written for. `system_calls.c` takes the others.
