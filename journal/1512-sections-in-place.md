# Large sections keep their copies

An image that is added under `critical` costs a real machine 82 ms, where its transfer needs 33 ([1510](1510-what-a-fault-costs.md)). In a profile, copies, twins and the stores at the unlock take about three times as long as the additions.

OpenMP promises nothing to a load that races with a section. So we let a section whose lock was known to be large store straight to the image, and published that at its unlock.

| 16 threads on 4 emulated nodes add 5 MB, `--link 2ms,200M`, at a load of 70 | Milliseconds a round |
|---|---|
| With copies | 524; 424 |
| In place | 307; 269 |
| Four transfers | 100 |

**It lost all the same.** Our memory model promises more than OpenMP: nothing of a section is seen before its unlock begins. The simulator's oracle had to be relaxed to pass it, and an oracle may only become as strict.
[500](500-pages-that-follow-a-lock.md) had refused it for that reason. The design is part of `27853f6b`, and `c230a889` removes it.

What could be done within the model: let the image be the twin while nobody else can write those pages, which saves two of six passes; or prove that a section only adds, and merge the parts at their homes, over all links at once.
