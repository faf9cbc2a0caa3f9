# Where the main job's time goes, with fewer bindings and a spread model

## The question

Entries [2880](2880-bindings-that-spare-nothing.md) to [2882](2882-what-holds-mains-phases.md) should end the three losses of [2870](2870-where-the-time-goes-after-bindings.md). The worst of those came from breaches that wait for every machine, and from a model four times one machine's room.
Neither shows on one machine, and on 16 the first was a fifth as large. So what is left on 64?

## The method

That of entry 2870, once on each of two rentals, with thin link-time optimisation. The second build lets a team [keep its seat after a lock](2884-a-seat-after-a-lock.md), and rests spreading while threads start. Both digests were `9946a5e8eb58e836`.

Both rentals were slow, with a tenth of their time stolen. Natively the first made 16.9 shots a second. The second made 13.9 just before the job and 16.1 just after, so a limit is good to about a tenth. We take the mean, and keep 2870's limits for `main`'s phases.

## The table

Seconds, of the second run. The three columns of machines count from the program's start.

| Phase | Limit | Took | First run | In 2870 | Half had finished | 90% | The last | Until the 90% |
|---|---|---|---|---|---|---|---|---|
| Launch and exit | 0 | 3 | 2 | 2 | | | | |
| `main` fills the model | 96 | 89 | 77 | 116 | | | 89 | One machine works. Its cores are 18% in user code, 42% in the kernel, 27% idle and 13% stolen, and it sends 240 MB/s on average |
| Threads start | 0 | 1 | 9 | 1 | 89.5 | 89.6 | 89.8 | |
| Shots | 137 | **200** | 188 | 264 | 283 | 287 | 290 | Threads wait at their team's barriers for 41% of their time, as natively they do for 36 to 46%. They stack for 6%, and **wait for pages for 11%.** Cores are 43% in the workers' user code, 16% in the kernel, 29% idle and 10% stolen |
| `main` sums the image | 21 | 35 | 39 | 127 | | | 326 | One machine works, and is 41% idle |
| In all | **254** | **329** | 315 | 509 | | | | **77% of the limit.** The first run had 76% of its 239, and 2870 had 42% of its 216 |

The second run took one checkpoint, of the whole model. It paused the job for 4.1 s, where 2870's took 32. The first run ended before its first was whole.

| Requests that reached a node | Count | Median | Slowest 1% | All threads' seconds, of 50,026 | First run | In 2870 |
|---|---|---|---|---|---|---|
| Page | 1.8 million | 51 µs | 35 ms | **5,316** | 2,790 | 19,709 |
| Barrier | 2,036 | 344 ms | 1.5 s | 841 | 2,392 | |
| Acquire | 2.6 million | 27 µs | 4.9 ms | 737 | 567 | 498 |
| Unlock | 0.4 million | 21 µs | 1.5 ms | 210 | 43 | 20 |

There were 2,970 breaches, where there were 1.5 million.

**Why the last were last.** Two of the last three made only 12 and 17 shots, where the median made 33. One was `main`'s machine, which had a third of its time stolen while it spread the model.

## What it says

The aim of 80% is missed, though by less than the limit's own error. The fill beats its limit only because that has one thread take every page from the host.

1. **Pages, 11%.** That is twice the first run's, and the cause was not measured. `main`'s machine was starved while it still had a third of the model, and the checkpoint's draft ran beside the shots.
   Every team also still loses the page with its pointers whenever the queue's lock is written back.
2. **Stacking, 6%.** A node's one thread takes 0.2 s for a shot's 8,192 sections, with no function above 6% of that.
3. **The sum's 14 s** are mostly fresh memory on `main`'s machine.

## The default area, on the second rental

From the program's clock. Each speed-up is against the median machine of its group, by the mean of its native shots before and after, and so is good to about a tenth.

| | Seconds | Times one machine | Aim |
|---|---|---|---|
| `--shots 256` on 16, four groups at once | 83, 102, 88, 97 | 12.5, 11.4, 14.2, 12.3 | 13 |
| `--shots 1024` on 64, once | 108 | 42 | 48 |

On the first rental, before the seats, three groups took 87, 106 and 119 s, and the last of those drained a machine. The 64 had not ended after 100 s, when the run was stopped.

There, 16 machines also ran a quarter of the area, whose model of 7.8 GB stays on `main`'s machine. Its first checkpoint was drafted for 35 s, and paused the job for **1.0 s.** That run too was stopped by its time limit, so its answer was not checked.
