# Ranks go back too

**The problem.** `--on-failure restart` refused ranks. All that saves a process lay in threads mode, which traps every system call, and a
Rust program of ranks does not even load `liblockclock.so`: it has the runtime inside it.

## One runtime in a process

| | |
|---|---|
| Move saving and trapping into the crate that Rust programs link | The trap lets through the calls of one range of code, the runtime's own. In a Rust program that range would hold the program too, and a file that it wrote by a raw system call would not be put back. Not built |
| Load the library into every rank, and have the program's copy of the runtime stay idle | Chosen. Its calls cross over encoded, since the two may come from different compilers. Faults go to the library directly |

So a rank is saved by the same code as a thread. It only has to join the job before `main`, and not at its first call.

## What threads had hidden

- **The barrier of all** has no count, since ranks leave, so counting passes modulo the count says nothing. Nobody has been let go
  unawares if all ranks have noticed the same number of passes, and one of them is not waiting.
- **No rank starts by itself** after a restart. Some have left, and the others have moved, so the checkpoint's roster starts them, as it does threads.
- **libc's `malloc`** is the program's, and a pause can come in the middle of it. Listing a folder used it, and no longer does.
- **libc's own locks** may bear their holder's id, which changes when a thread is brought back. A checkpoint now waits until none is held.
  That includes the loader's lock, so threads programs had this bug too, for a checkpoint in the middle of a `dlopen`. It was found by reading.
- **Other threads** of a rank run the program, so they are let go last, and a new interval of the undo log begins only once they stand still.
  At first their open files were listed before that. After 55 faults that went well, a storm met one that was closed in between.
- **Unfinished lines** were kept by the launcher, which would have had to put them in the checkpoint. The rank keeps its own instead.

## Devito

It had never been run in this mode, and took no checkpoint once its kernel ran: the other threads map that from a file in memory, which
no copy could open again. Such a mapping is now saved whole.

It also runs the compiler, and other programs as it starts, so an early failure stopped the job. A seccomp filter could show a warden what
a child changes, but would cost every call of the worker too, and was not built. With `--rerun-children` the user vouches for them.

## Slurm's SIGTERM

It reaches every process, and the workers died of it, so the last checkpoint that was promised was never taken. No test had used Slurm for this.
Nodes and workers now pass the signal on to their warden.
