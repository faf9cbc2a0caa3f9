# OpenMP without guesses

Three shortcuts of OpenMP's rested on guesses about the program. One is gone, and two now rest on something that is checked.

## Continuations are gone

Thread 0 ran each member's last update for it ([217](217-reductions-without-a-lock.md)). That needed a list of all instructions that another process cannot run, a search for pointers to
thread-local data, and a way to tell that somebody waits for the update. Tests found a hole in the first, two in the second and four in the third, and its timing aborted jobs after a restart.
The third cannot be closed: whether a thread waits for a store cannot be seen. So each thread makes its own update again, and 800 lines went.

A thread also publishes its update before the barrier, and no longer leaves that to the barrier. A member that polled for it would never have come there.

A step of `solver --planes 202 --side 32`, with four threads on four nodes and `--link 20ms`, took 180 ms before and 650 ms after. Each is the difference of one run of 70 steps and one of 10,
at a load of 130 on 32 cores. The extra time grows with the number of threads. A program without a reduction in every step loses nothing.

## A run is shown all at once

Floating-point updates that share a section ([109](109-runs-of-atomics.md)) were taken for relaxed, but `seq_cst` compiles to the same instructions. Without runs, each of simwave's 512 updates
in a step would take five round trips.

So the first update of a run is now ordered like any other atomic. If more follow, the run is published while every other thread stands still: an interrupt *holds* them, and a second one
lets them go on and take the news. Nobody can then see part of it, in whatever order its pages travel. That costs a run two more exchanges with every machine. The holder waits only for nodes
meanwhile, and a job with OpenMP ends if it dies, so nobody is held for good.

## Elided locks

`main` takes no real lock between regions. That assumed that no member of a team keeps one past its region. A member now looks, and if it does, `main` elides nothing for the rest of the job.
