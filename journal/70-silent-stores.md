# Zeroes over zeroes

The machine is the shared one of [an earlier note](60-halos-ahead.md), and tests kept 8 of its 32 cores busy. Everything ran
on the other 24, in turn. Native threads took from 1.9 to 4.2 s for the same job, so the barriers' own times say more than
the wall's.

## Where the time went

`rtm --shots 8`, with 8 ranks on 4 nodes, took 1.5 to 1.8 times as long as native threads. A wrapper read the clock around
every barrier. A *barrier* below lasts from a team's later arrival to its later departure. Each team does two shots, and
a shot steps 1,716 times forwards and as often backwards. Milliseconds, as the mean of the teams, in three runs:

| | native | before (`9aaa57b`) | now (`5a6c6e1`) |
|---|---|---|---|
| until `main` | 2, 1, 1 | 42, 42, 16 | 35, 19, 18 |
| from there to the first barrier | 40, 39, 38 | 39, 38, 35 | 35, 37, 43 |
| first shot forwards: computing and faults | 632, 598, 694 | 817, 914, 962 | 733, 750, 1,148 |
| **its barriers** | 65, 64, 64 | **485, 464, 498** | **156, 137, 194** |
| the barriers of the other three passes | 184, 186, 175 | 425, 348, 510 | 367, 301, 478 |
| the computing of those | 978, 1,006, 983 | 1,064, 1,287, 1,845 | 1,121, 1,163, 1,908 |
| stacking both shots, under 48 locks | 1, 1, 1 | 31, 23, 33 | 28, 21, 32 |
| waiting for the slowest team | 171, 145, 138 | 565, 624, 792 | 335, 412, 182 |
| reading the image, drawing it, and ending | 28, 39, 41 | 65, 55, 81 | 53, 47, 73 |
| the whole run | 2,099; 2,077; 2,136 | 3,531; 3,794; 4,779 | 2,869; 2,885; 4,085 |

The guess had been that start-up, stacking and the final read mattered. Together they cost under 0.1 s. The largest item was
the first shot, in which 1,400 of 1,716 barriers were slow. Ahead of the wave a step stores zeroes over zeroes. Comparing finds
nothing, so such a page was compared again at every barrier, and could begin its three publications only when the wave came.
Each of those [broke the circle](64-circles.md), and the wave reaches a new page every few steps.

## The options

**Bring those pages to meetings, and claim them in batches.** By count that halves the slow barriers' cost, and leaves the
comparing. Not built.

**Claim the unchanged pages that lie among changing ones.** A page would then die with a worker that never stored to it,
which the memory model forbids.

**See the stores** (`f568819`, `5a6c6e1`). The note on circles held that they cannot be seen. A comparison cannot see them, but
a fault does. When a barrier closes eight or more unchanged pages of a block, each is next opened only by a store to itself.
The barrier reports it, without bytes, and closes it again. From there it is a publication like any other, with notices to
its readers, so the rules for claiming stay as they were. All of a slab is exclusive after 25 steps, for about 10 ms.

The price is in safety, within the model's words: an array that a worker fills with the same values barrier after barrier,
and that nobody else reads, used to outlive it. Now it is lost, as it would be if the values differed.

The notices [were later dropped](71-barrier-after-barrier.md).

The first version gained nothing. A node would claim only a page that it had bytes of, and a page of zeroes has none.

## Results

Seconds, in turn, all with the same image:

| | native | before | now |
|---|---|---|---|
| 8 shots, eight runs: least, median, most | 1.97, 3.06, 4.21 | 3.53, 4.30, 5.38 | 3.03, 3.86, 4.58 |
| 24 shots | 6.68, 8.82, 6.52 | 8.23, 10.97, 8.45 | 7.02, 8.29, 7.40 |
| 8 shots, the threads program | 3.78, 2.16, 1.98 | 3.87, 3.41, 3.47 | 2.91, 2.97, 3.26 |
| 8 shots, `--on-failure continue` | | 3.25, 2.77, 4.55 | 2.87, 2.39, 3.35 |
| 4 shots, `--team 4` | 1.91, 1.31, 1.92 | 2.90, 2.87, 2.44 | 2.77, 2.14, 2.14 |
| 1 shot, `--team 8 --width 3072` | 2.58, 2.80, 2.59 | 3.29, 3.33, 3.18 | 2.77, 2.64, 2.54 |
| the same on 8 nodes, where there is no circle | 2.30, 2.51, 2.59 | 3.78, 3.71, 3.55 | 3.00, 3.01, 2.74 |
| 1 shot, `--width 8192`, 2 ranks on 2 nodes | 8.84, 9.12, 9.74 | 19.1, 18.7, 17.2 | 11.1, 9.87, 10.6 |

The gain grows with the grid, since a worker with more than 16 MB open faults on all of it again after each barrier. One more
run of the last shape, on the first commit, was cut off after 20 s, just after the old code had taken 31. Seven others took 10 to 14.

One pattern is slower: 64 MB cleared to zero before a barrier, and then really written. Its pages fault one by one, once.
Eight steps took 1,379, 973, 1,083 and 866 ms before, and 963, 1,182, 1,175 and 1,105 now.

## Is it tested?

The oracle already counted stores and not changes, and is as it was. One random program in seven has a new stage of silent stores.
On the last commit 10,000 seeds passed, and 13,000 with the limits shrunk, in which 90,000 pages were reported. `scripted/silent.rs`
has a page that is skipped, one that is read and one that holds a saved write; each outlives the worker.

## What gained nothing

- **Circles of eight nodes.** One team of eight on eight nodes took 1.52, 1.66 and 1.95 s with them, and 1.54, 1.68 and 1.70 without.
  Every node receives and merges every halo, which costs as much as the six hops saved.
- **Gentler spinning**, in case nodes slow the workers that share their physical cores. In a small program of eight steppers and
  eight pollers, 64 pauses between polls instead of one gained under 1%.

## What is left

A meeting with nothing to bring takes 20 to 25 µs, which is less than a native barrier, and one with this job's halos 45 to 90.
Its profile is flat: the largest parts are the sockets, and changing the halo's protection twice. A team that stacks its shot
also sends the other teams through ordinary barriers for 10 to 20 ms. And a worker that takes a lock more often than every
16 barriers closes its pages before they count as idle, so it gains only if it has more than 16 MB of them.
