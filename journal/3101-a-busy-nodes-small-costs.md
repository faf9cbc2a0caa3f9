# A busy node's small costs

## The problem

The aim for `bench records --nodes 8 --workers 64 --skew 0.5 --on-failure continue` on 32 cores is 180,000 sections a second. **It is still missed.** All figures here are of `quick` builds, on virtual machines of 32 EPYC cores.

The rate is the same with 2,000 locks as with 20,000, and with spread records, whose workers take no fault. So neither the cache nor the workers set it, but each node's event loop.
That spends a fifth of its time in `recvmmsg`, looking and receiving, and its largest function after `memmove` is under 2%.

## A wrong guess: the spinners

Three quarters of the cores mostly yield in a loop, and the host may pair them with the event loops. A compiler on eight cores took about 0.7 s while the others were idle, 0.87 while they paused, and 0.96 while they yielded.

Whole runs differ by 5%, so the clock switched each trial on and off every 23 ms within one run, and the nodes counted sections by phase. That resolves about 1%.

| Gain, over three runs of 11 s | |
|---|---|
| the send thread pauses, and seldom yields | 0.9% |
| workers pause until their node has answered somebody | 0.8% |
| answers are shown before the next requests are read | 0.4% |
| all three | 0.6, 4.5 and 2.1% |

None was kept. The commit "Try pausing in place of yielding, in phases of one run" has them, and the next removes them.

## What was kept

| | Share of the loop's time before, in the profile |
|---|---|
| Numbers of a few bytes are encoded without a call to `memcpy` | part of `memmove`'s 4.3% |
| Ordered stores and cuts are not gone through after each input, while there are none | most of 4.4% |
| Workers' calls have a cache line apart from what waiting workers read, and a ring's origin has no fence | not seen by itself |
| `recvmmsg` without libc's point of cancellation; a shorter way to the time; masks that grow by `push` | about 2% |

They were timed only together, in turn with the build before: 118, 127 and 135 thousand a second became 119, 136 and 135. With the first three and the trials above, 132, 127 and 125 became 142, 131 and 133.
So it is about 3%, and **within the range of the older build.** `hot` made 20.5, 20.8 and 20.5 thousand before, and 20.4, 23.6 and 24.3 after.

System calls have little left to give. Where workers sleep, a section makes about five `futex` calls, one `write`, and two each of `epoll_wait`, `recvmmsg` and `sendmmsg`, for four packets.

## A hang that the tests met

Under load, `a_rank_may_end_as_its_thread_begins_its_first_atomic` hung once. A thread's first `Instant::now()` looked libc's `clock_gettime` up while it had the driver, and so waited for the loader's lock. The main thread, which was ending the process, waited for the driver.
On a quiet machine a spin has read the clock long before. A rank now reads it when it first asks for a region. The test then passed 64 times, but no test forces that order, and other late look-ups were not searched for.
