# Where the main job's time goes, with bindings and posted updates

## The question

[Entry 2700](2700-where-the-time-goes.md) found the full-size job at 2.9 times its limit, with 40% of all threads' time in publications. Debts and bindings should end those, and the wardens now have monitors and a tree.
What is the largest loss now, on 64 machines? And what rate of saved sections does the default hold there? One machine has neither the memory nor the links to say.

## The method

That of entry 2700: `survey --threads 256 --shots 2048 --area 7000 --log 1`, 62.9 GB and 16.8 million sections, once, under `restart` and `release`, on 64 virtual machines of four cores, at least 2 ms apart. That is a quarter of the target's machines.
The build is `014df4cd` with the mend below, and thin link-time optimisation. The digest was `9946a5e8eb58e836` again.

It is another rental, and a faster one. Natively a shot took 2.3 s on the fastest machine, 3.0 on the median, 3.9 at the 90th percentile and 9.4 on the slowest: 20.7 shots a second in all, where there were 17.4. So compare ratios to the limit.
`main`'s one native fill scales to 134 s, more than the job took, so the earlier 96 is kept as that limit.

## A first run, which drained its machines away

Several machines had much of their time stolen at any moment. [The rule for stragglers](2832-drain-and-add.md) drained each that stayed under 40%: eight in 413 s, each with a restart of the whole job, and their threads then crowded others. The run was ended.
A job goes at its slowest machine's pace at worst, so a drain can pay only if the next slowest is much faster. A machine is now drained only if it has under half of any other's share. The second run drained none.

It still printed eleven lines that a machine "holds the job back", four of them of `main`'s. With a queue of shots a slow machine holds nobody back, and the rule cannot tell that: it would need to know that the others wait.

## The table

Seconds. The three columns of machines count from the program's start.

| Phase | Limit | Took | Before | Half had finished | 90% | The last | Until the 90% |
|---|---|---|---|---|---|---|---|
| Launch and exit | 0 | 2 | 2 | | | | |
| `main` fills the model | 96 | 116 | 122 | | | 116 | One machine works: its cores are 17% in user code, 42% in the kernel and 40% idle, and it sends 178 MB/s. The other 63 are 93% idle |
| Threads start | 0 | 1 | 1 | 116.1 | 116.4 | 116.6 | |
| Shots | 99 | **264** | 494 | 371 | 375 | 380 | Threads **wait at their team's barriers for 46%** of their time, and stack for 8%. They **wait for pages for 30%.** Cores are 30% in the workers' user code, 3% in other user code, 15% in the kernel, 49% idle and 4% stolen. Nothing waits for a disk |
| `main` sums the image | 21 | **127** | 62 | | | 507 | One machine works. It is 43% idle, has 14% stolen, and receives 30 MB/s |
| In all | **216** | **509** | 680 | | | | **2.4 times the limit,** where it was 2.9 |

The shots' tail is 5 s, where it was 23. One checkpoint paused that phase for 32 s, and carried 35 GiB.

| Requests that reached a node | Count | Median | Slowest 1% | All threads' seconds, of 65,828 | Before |
|---|---|---|---|---|---|
| Page | 4.0 million | 26 µs | 63 ms | **19,709** | 1,634 |
| Acquire | 2.6 million | 39 µs | 3.5 ms | 498 | 487 |
| Unlock | 0.4 million | 23 µs | 0.35 ms | 20 | 300 |
| Publication | 8,516 | 15 µs | 8 ms | 3 | 47,321 |

**Why the last were last.** The last three were of ordinary speed natively, but made 25 to 27 shots where the median made 33, and the job had named all but one of them as starved. There was no fault.

## What it says

Publications are gone, and the nodes used 3,110 core-seconds where they used 13,564. The job made 64,000 sections a second while it ran shots. The machines still mostly wait:

1. **For pages, twelve times as long as before.** That is new. `main`'s machine sent 64 MB/s all through the shots, where the mean was 4. It claimed 7.9 million pages and spilt 5.0 million, so about 12 GB of the model stayed there, and probably all threads queue for those. One member's wait is then the other three's wait at the barrier.
   18% of releases were loose, with 1.5 million breaches, and those wait as pages too. The two causes were not told apart.
2. **`main`'s sum takes twice as long as before.** It reads pages that are now bound, so each needs a breach, and its machine was starved. Neither was measured by itself.
3. The first checkpoint still sends the whole model while all stand still.

## Saved sections on the same machines

`bench records --layout spread --skew 0.5 --workers 2048 --workers-per-node 32 --on-failure continue`, with the default consistency, one node to a machine, unpaced, for 15 s after 25 of warming. It ran once, and every answer was right.

| | A second | Slowest 1% |
|---|---|---|
| lockclock | 107,000, at 1,410 bytes each | 123 ms for an acquire, and 138 for an unlock |
| `wire_floor`, UDP, as many workers, just after | 129,000 | 111 ms for a section, on the first machine |

That is 83% of the bare messages' rate, and far from 300,000. Neither was tried with more workers.
