# Where the main job's time goes

## The question

Every figure from real machines was of 0.3.0 under `auto`. What does the main job do at its full size, on 64 machines, with today's defaults? One machine of 32 cores cannot say: it has neither the memory nor the links.

## The method

`survey --threads 256 --shots 2048 --area 7000 --log 1` allocates 62.9 GB, and makes 16.8 million sections. It ran once, under `restart` and `release`, with `--host-index` and `--report`, on 64 virtual machines of four cores and 16 GB.
They are at least 2 ms apart, and their traffic goes through tunnels that use their own cores. That is the most machines that we may borrow, and a quarter of the target's. The build is `e45bfee0`, with thin LTO. The digest was `9946a5e8eb58e836`, as in [entry 442](442-the-full-size.md).

Just before, each machine ran three shots natively. A shot took 2.5 s on the fastest, 3.6 on the median, 5.7 at the 90th percentile and 13.8 on the slowest: 17.4 shots a second in all.
The limit for the shots is 2,048 at that rate. That of each serial phase is `main`'s native time for the default area, scaled by the cells. So the limit takes the program as it is written, with a free network and no checkpoint.

## The table

Seconds. The three columns of machines count from the program's start.

| Phase | Limit | Took | Half had finished | 90% | The last | Until the 90% |
|---|---|---|---|---|---|---|
| Launch and exit | 0 | 2 | | | | |
| `main` fills the model | 96 | 122 | | | 122 | One machine works: its cores are 18% in user code, 40% in the kernel and 42% idle, and it sends 167 MB/s. The other 63 are 90% idle |
| Threads start | 0 | 1 | 122.7 | 122.9 | 123.0 | |
| Shots | 118 | **494** | 586 | 593 | 616 | Threads step for 22% of their time, **stack for 48%**, and wait at their team's barriers for 30%. Cores are 18% in the workers' user code, 5% in other user code, 23% in the kernel, 47% idle and 7% stolen. Nothing waits for a disk |
| `main` sums the image | 22 | 62 | | | 678 | One machine works, and is 44% idle |
| In all | **236** | **680** | | | | **2.9 times the limit** |

The shots' tail is 23 s. Two checkpoints paused that phase for 32.5 and 2.0 s, which is within the shares above. The first carried 32 GiB, the model.

| Requests of the whole job | Count | Median | Slowest 1% | All threads' seconds, of 119,816 |
|---|---|---|---|---|
| Publication, one for each section | 16.8 million | 6 µs | 55 ms | **47,321** |
| Acquire | 16.8 million | 4 µs | 83 µs | 487 |
| Unlock | 16.8 million | 12 µs | 95 µs | 300 |
| Page | 1.6 million | 28 µs | 13 ms | 1,634 |

**Why the last were last.** Of the last three machines, two were natively among the slowest (6.0 and 5.7 s a shot), and made 15 and 11 shots where the median made 33. The very last was of ordinary speed natively, yet made only 24:
it took a shot late and was slow with it, and we did not measure why. There was no fault.

## What it says

The machines mostly wait, and for one thing: **publications**. Under `release` an unlock passes on all that its thread wrote, and waits until the pages' homes have it. That is 40% of all threads' time.
The members of a team then reach the next barrier far apart, which is probably much of the 30%. The nodes used 13,564 core-seconds, or 0.8 ms for each section, and the job made 34,000 sections a second.

The same machines ran the default area with 256 shots, once each way:

| | Limit | Shots' phase | Half; 90%; last | Stacking | Barriers | Publications, and their seconds | Nodes' core-seconds |
|---|---|---|---|---|---|---|---|
| `release` | 15 | 54 | 49; 54; 55 | 50% | 25% | 2.1 million; 5,156 | 1,529 |
| `auto` | 15 | 36 | 24; 29; 36 | 7% | 42% | 1,304; 4 | 250 |

So, in order of worth:

1. A section must not publish what only its lock guards. At `auto`'s median that would take about 250 s off the full job.
2. Then the barriers within a machine remain, at 42% under `auto`: four workers, the node and the tunnel share four cores, of which 9% are stolen. The tail of a slow machine's last shot is a third of the short job.
3. The first checkpoint sends the whole model while all stand still: 32 s.
4. The sum's 40 s over its limit are one thread's faults on the image.
