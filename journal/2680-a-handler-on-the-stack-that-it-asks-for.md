# A handler runs on the stack that it asks for

## The problem

The kernel has one alternate stack for a thread, and the runtime needs that for faults and traps. So a handler with `SA_ONSTACK` ran on the runtime's stack, unless its own had 64 KB and its thread had had neither a fault nor a plain handler. Two cases showed a frame outside the program's `sigaltstack`.

## Options

| Option | Outcome |
|---|---|
| Give the kernel the program's stack back after a plain handler | Not built. It mends one case, and leaves small stacks and first threads |
| Copy the runtime's live frames away while the handler runs | Not built. It needs no system call, but `backtrace` in a crash handler would unwind through overwritten frames |
| Call only the program's function on its stack, while the kernel has an unused part of ours | Chosen. It costs six system calls for each such handler, and nothing for any other |

## What it took

- The kernel lets no thread change the stack that it is on, and judges that by `rsp`. So the call is made with `rsp` zero and all signals blocked, by the runtime's own instructions, which are not trapped.
- A `siglongjmp` leaves the kernel with the smaller stack, and each further one would take another piece. The next handler therefore gets the larger of the parts below and above its frames. The test jumps 3,000 times.
- `__longjmp_chk` asks the kernel whether a jump to a lower address comes from the alternate stack, and aborts if not. The runtime stands in for it.
- `on_private_stack` moves to the spare part, so a handler on 8 KB can post a semaphore, write, and touch shared memory. The test watches 64 KB below that stack.
- The first try failed in every threads job. There the stack is shared memory, its first push faults with `rsp` at the very top, and a half-open range took that for a jump out of the handler.

## What it costs

In a threads program the program's stack is mostly shared memory, so in a strict job each such handler has stores to show. Three threads that took a mutex 12,000 times under a timer of 2 kHz needed 58, 61 and 73 s with `SA_ONSTACK`, and 17 and 18 s without, side by side on a loaded machine. The timer skipped most of its ticks then.

## Left

A nested handler stays on the runtime's stack where its place on the program's cannot be told or has under 4 KB. The first needs a second signal in the few instructions before the runtime has noted an earlier one.
