# What a soak found before the release

## The problem

Two of five runs of the tests had failed, each on one intermittent test. Five more failures had been seen under overload, with no cause. So the suite was repeated with fresh seeds beside other work, at a load of 60 to 350 on 32 cores.

## What failed

One of 10,608 runs of tests, over four commits. One of about 60,000 fresh seeds of the simulator. Two of about 2,900 random programs.

| Test | Cause | What changed |
|---|---|---|
| Devito's storm | Every sandbox is a hard link to one `lockclock`, so each test that begins or ends moves its time of change. The storm's job runs it as a compiler. A fault between that and the next checkpoint rightly stopped the job. Two other tests had met this, and each had its own cure | `Sandbox::install_compiler` makes copies for all three |
| The simulator's seed 220111 of `--ledgers --limits shrunk` | A wrong byte: see [3111](3111-a-window-under-a-bias.md) | The protocol |
| The random programs 711731267534 and 711731267535 had not ended after 240 s | Probably starved: both ran at once, at the lowest priority, at a load of 130. They then passed 206 and 6 times | Nothing |

## The five that had no cause

| Test | Finding |
|---|---|
| Trips on 64 nodes | The chunks were only part of it. At a load of 100 an *empty* region took 4 to 7 hops with links of 4 ms, and `first_malloc` was at its bound. With 20 ms, and chunks of 250 ms, they took 4 hops in every round at a load of over 150. The bounds are unchanged |
| A thread that is harmed after the program's end | Not reproduced: 40 traces of its pending signals showed only the one that was meant. But an interrupt may be pending when it is stopped, so the test now waits for that one signal |
| The ranks' storm | It took 65 s of its 300 at a load near 80. Left |
| A hang after a rank's `SIGSEGV` | Not reproduced in 2,100 runs of that program |
| A sound machine dropped at the start | Its seed now passes, and means another run. Left |

## Reading before the event

A thread read each pipe of a process, so a test that had learnt of an event from `status`, or from the process's end, could miss the line about it. Asking for the output now first takes what waits in the pipe. No failure was traced to this.
The cases under Slurm were read for the same mistake, and none was found.

## The slowest tests

The hunt for planted bugs took 369 s on six threads, since 18 of its 91 remembered seeds had gone stale. With new ones it took 27 s on four, at a lower load.
`threads_that_still_sync_do_not_undo_the_last_stores_before_exit` is left. It took over 400 s of its 1,200 at a load of 130.

## How to soak

One queue wastes its slots: they drain for each test that needs eight cores, and the simulator's tests, which cannot vary, take a sixth of the time. Two queues without those, one for the light tests and one for the heavy, ran about twice as many tests a minute, though the load had fallen too.

## What only a fast machine shows

A later run of the tests failed in the story `images`, with the right answer and 202 sections where under 50 were due. One thread made 24 posted sections, and a thread whose sections come under 10 ms apart takes the lock for its seventeenth, as it should.
So the test failed when the machine was *fast*, which no soak under load can show: 1,200 runs under load all had 5 sections. At a high priority half of 60 runs took the lock. The threads now take turns at the extra addition, with the same bound, and 120 such runs had 5 each.
