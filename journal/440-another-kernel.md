# Going on under another kernel

## The problem

Three of 64 rented machines ran Linux 6.18, and the others 7.3. A job under `restart` [stopped](322-real-programs.md#with-faults) when a thread was to be revived on one of them.
A process has addresses within its kernel's vDSO: in libc's table, in the slots that `time` and `gettimeofday` were resolved to, and in rustix's own cache. Another kernel has other code there.

## The options

Only the last was built.

| | Against it |
|---|---|
| Revive a thread only on a machine like its own | There may be none left, and the lost machine's threads would not be spread |
| Hide the vDSO from every worker | Each reading of a clock would be a trapped system call, in every job |
| Move the new vDSO aside and jump to it from the old entry points, as CRIU does | The next checkpoint then has a vDSO in an unusual place, so every revival must move it, and each change of kernel adds a link to the chain |
| **Keep the old code as plain memory, and begin each of its functions with its system call** | Clocks are slower for that thread from then on |

The warden does it all, to the blueprint, and the worker only maps what it is told. The loader's record of the vDSO stays true, since the old headers and symbols are still there.
The kernel's data beside the code becomes zeroes, which the code takes to mean that the clock has no fast path.

A thread that stood still within the first eight bytes of a function would wake in the middle of the new instructions, and one about to read a coarse clock would get zero. So a request to pause
that finds a thread in the vDSO is ignored, and the warden asks again. What is left is a pause inside a handler that has itself interrupted those few instructions. LIMITS.md names it.

## What was tested

`threads_go_on_under_another_kernel_and_are_saved_again_there` mounts a file over `/proc/sys/kernel/osrelease` and changes it between two losses, while three threads read every clock in a loop.
That runs all of the new code, but on one kernel. None of the 76 machines that were rented for [the large job](442-the-full-size.md) had another release, so two real kernels have not met yet. The slower clocks were not timed.
