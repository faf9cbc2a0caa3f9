# 1621. Wrappers, limits on addresses, and the doctor

## A program behind `timeout`

`lockclock run -- timeout 50 ./solver` made `timeout` the job. The solver was its child, and ran on one machine without a word.

| Option | Why not |
|---|---|
| Start every worker behind the wrapper | Each thread would have a limit of its own, `time` would print once for each, and the node's child would not be the worker |
| Let the job follow an `exec` | A checkpoint and a new thread both start the command line again |
| Warn at the end if a child has used most of the time | The allocation is spent by then |
| **Move the wrapper in front of the command** | Chosen, for the five that mean the same there |

These were weighed on paper. The wrappers are known by name and by a list of their options, since the program's place cannot be guessed: `time -o ./out ./solver`. Others that act on one process are refused.
A wrapper that is on neither list still runs its child on one machine. `sh -c` only gets a line on standard error, since a shell as the job has always worked.

## `ulimit -v`

A thread's process reserves about 50 TB, so that an address tells what lies there. A soft limit is now raised, and a hard one is named. Reserving on demand was not tried: every area's first touch would become a fault of another kind, in the code on which all else rests.

## The doctor

It now tries what a threads program needs: syscall user dispatch, 56 TB of private addresses, and the image's sparse file. Before, it promised jobs under `ulimit -v`, `-d` and `-f`, and where `personality` is forbidden.

The least versions are Linux 5.11, for that dispatch, and glibc 2.34, before which `libpthread` takes the first turn among constructors. `objdump -T` shows no later symbol than `GLIBC_2.34` in either file. No older system was at hand, so a seccomp filter stands in for the kernel.
