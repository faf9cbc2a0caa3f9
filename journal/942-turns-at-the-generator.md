# Turns at the generator

Four threads that compute for 12 µs between calls of `rand` took five to eleven times as long once their numbers were exact ([830](830-libcs-state.md)), and several times as long as one thread would have.

**They cannot run at once.** Natively, whenever the threads stop, they have drawn the first *n* numbers of the sequence. Suppose two threads could each draw without a message. Their numbers differ, and if only the one with
the later number draws, the earlier is passed over. So at most one can, and every other draw waits for a round trip. Batches give the speed back only with numbers that no native run draws, and the answer comes first.

**They need not be slower than one.** Most of the time went to recalls, in which nobody draws. Now a thread that wants a number sooner after a recall than its loan had taken to get waits before it asks again.
It watches the borrower meanwhile, and asks as soon as that has stopped drawing. The wait grows fourfold with each such recall, up to 64 times that cost, or 2 s. A thread that draws seldom, or has synchronised, never waits.

| 4 × 200,000 draws, single runs on a loaded machine | `--link 2ms` | default |
|---|---|---|
| recalls at once | 52.6 s | not measured |
| fixed thresholds of 0.5 ms, a first attempt | 63 s | 44 s |
| thresholds from the measured cost | 13.3 s | 12.9 s |

The arithmetic alone is 9.4 s of one core. The first attempt failed because a recall takes 40 ms and more where stores are ordered, and any delay in scheduling made a thread look idle.

The job still warns after five seconds of waiting, and `rand_r` is still the cure.
