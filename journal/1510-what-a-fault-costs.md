# What the imaging codes' faults cost

## The wrong guess

Profiles gave `gradient` 3.5 s of faults in 20, and hundreds of "trips" a thread. We meant to let a node store to fresh memory with no round trip.
A log of every fault at the nodes refuted that. On 16 emulated nodes of four workers, one thread waited for the network this often:

| | Faults that reached its node | Those that waited | For, in all |
|---|---|---|---|
| `gradient --shots 192 --samples 350` | 351 | 34 | 0.12 s of 12 |
| `migrate --frequencies 128 --work 300` | 216 | 15 | 0.1 s of 8 |

The profile counts any long fault as a trip, if its node moved bytes meanwhile. So **blank ranges were not built**. They would save `shotwem`'s `main` about 0.4 s.

## On real machines

**The question.** Is it the same on 16 real machines, where a node shares four cores with four workers? These are single runs of `2dfdf1d8` under `restart`, with a trace, and `perf` on two machines.
The same small job took 2.8 to 5.9 s on them, with a median of 4.6. Seconds:

| | Whole | Computing | Slower machines | Threads' faults | `main` fetches | Other large losses |
|---|---|---|---|---|---|---|
| `gradient --shots 512` | 18.8 | 8.5 | 4.3 | 1.7 | 1.1 | 1.8 in starting, most of it waiting for the last command |
| with `--stack 1` | 30.1 | 9.3 | 5.1 | 2.7 | | 10.5 at the `critical`: 82 ms a machine, of which the transfer needs 33 |
| `migrate --frequencies 1024` | 12.2 | 5.2 | 2.1 | 1.0 | 0.9 | 1.6 in checkpoints |
| `shotwem` | 16.2 | 4.2 | | 6.5 | 1.3 | 1.3 serial; 512 MiB for each machine |
| Deepwave, 3 batches of 64 | 21.6 | 3.0 | 1.7 | 6.0 | 2.1 | 5.0 at barriers; 1 GiB for each machine; 1.7 in `free` |

Computing and slower machines are the limit of a static loop: 12.8 s for `gradient` and 7.3 for `migrate`. With native times of 130 and 69 s, from another rental, those are speed-ups of 10.2 and 9.5.

## What each change gained

The machine's load was 50 to 200, so these are counts, of one run each, with `--link 2ms,200M`.

| Change | Program | Before | After |
|---|---|---|---|
| A marked page that no other node has asked for is claimed | Deepwave, 2 batches of 8, on 4 nodes of 2 | 640 MB sent | 91 |
| A thread that fills fresh memory borrows nothing ahead | `gradient --shots 64 --batch 16 --samples 100`, on 8 of 2 | 20,500 pages lent | 14,000 |
| A sum's load in a column is granted the store | `migrate --frequencies 64 --traces 3000 --work 10 --progress 0`, on 8 of 4 | 2,520 requests; 289,000 changes of protection | 1,910; 280,000 |
| And the worker opens all those rows at once | the same | | 1,930; 188,000 |

- **Deepwave** copies its snapshots row by row, and its first store to a page is far from the edge. That looked interleaved, and a field of zeroes passed the test for density.
  Only the home knows whether a page is shared, so the claim now asks it.
- **A row costs a mapping:** 8 µs to make, and 2 or 3 to change. Granting the store alone gained little, since the worker still mapped each row for its load first.
  Mapping the whole span with no access, and opening rows by `mprotect`, took 7.2 µs a row in a small C program, against 9.0. It was not built.

Two more changes are for `shotwem`, whose threads never synchronise, and yet were shown each other's images. Both follow from reading the code, and **neither was measured by itself**.

- The timer for polling threads spared a block only if all of the worker's pages there were marked. It now spares page by page.
- Any stale page made all of a thread's large blocks dead at their `free`. Work arrays then led to discards, fresh pages, and at last the depot's lock, which publishes everything. Now only the block's own pages count.

## On a quiet machine

Twelve emulated nodes of two workers on 32 cores of an AMD EPYC, `--link 2ms,200M --on-failure restart`, `quick` builds, run alternately. Seconds from launch to exit. The later build has other changes of that hour too.
The host held the first round up. The last four digits of each digest were compared, and were the native ones.

| | Native, 24 threads | `2dfdf1d8` | `614bf8f5` | Median, times native |
|---|---|---|---|---|
| `migrate --stack 0` | 21.1; 6.4; 7.4 | 5.8; 5.4; 4.9 | 7.1; 5.0; 5.0 | 0.68 |
| `--stack 2` | 4.6; 3.9; 4.0 | 4.7; 5.2; 4.7 | 4.7; 4.7; 4.8 | 1.18 |
| `--ramp 1` | 9.9; 4.8; 4.6 | 5.0; 5.7; 4.7 | 5.2; 4.8; 5.0 | 1.04 |
| `gradient --shots 192 --batch 96` | 8.5; 8.5; 7.8 | 15.4; 11.6; 11.9 | 13.2; 11.4; 10.6 | 1.34 |
| with `--stack 1` | 8.6; 9.0; 8.7 | 16.7; 13.3; 13.1 | 14.3; 12.9; 13.5 | 1.55 |

The two builds' ranges overlap in every row. Natively, `--stack 0` is erratic: on our own machine nearly all of such a run was system time. So its ratio flatters.

`migrate --frequencies 128` on machines of 2, 2, 2 and 2 cores took 3.1, 3.5 and 2.8 s there. On 4, 2, 1 and 1 it took 2.9, 3.6 and 2.6, and in the other order 2.3, 2.4 and 2.5.

## Real machines again

**The question.** Gathering gains only where machines differ in speed. What do the changes gain on 16 real ones? This rental was far slower and noisier: `gradient` computed for 14 s, where it had for 8.5.
The old build ran once, before the first of the others, and there are no native times. So these seconds prove little. Both builds printed the same answers, but `shotwem`'s were not compared.

| | `2dfdf1d8` | `c230a889` | `main`'s sum, s | MiB sent |
|---|---|---|---|---|
| `gradient --shots 512` | 29.6 | 35.5; 31.7; 32.0 | 1.2, then 0.6 to 0.7 | 878, then 808 |
| `migrate --frequencies 1024` | 21.1 | 18.7; 18.4; 16.6 | 1.2, then 0.6 in the second run | |
| `shotwem` | 18.9 | 14.7; 18.8; 27.9 | 1.5, then 0.5 in the second and 1.4 in the third | 2,375, then 1,886 in the first and 2,369 in the third |
| Deepwave | 24.4 | 12.6; 20.3; 21.1 | | 9,046, then about 620 |

**`gradient` was slower.** Its forward region's faults took 2.6 to 3.5 s where they had taken 1.2, with the same counts of faults, messages and changes of protection. We do not know whether that is the machines or the change.
On the quiet machine it was no slower. Its profile also still counts all of the images' bytes during `main`'s sum.

## Left

- **`shotwem`** still spends 3 to 14 s in its threads' faults. Its worst run had six times as many long ones, and the cause has not been found.
- **`gradient`'s records** cost 1.5 million changes of protection: each of a thread's 700 rows is mapped and taken back twice in each batch.
- **Deepwave** waits 2 s in `free`, and its threads take 190 MiB a machine in the backward region.
- **ttcr** took 46 s on 12 nodes of two with 192 sources at `2dfdf1d8`, and 5 natively. Nothing here is aimed at it. Its pool's mutex orders each task after all earlier ones, so every node is sent 2 MB for each, 5 GB in all,
  and merges each task's layer into 12,000 pages. That is 2 s of each link. Fetching those as they are published would hide it behind the computing.
- **A large `free`** still waits for every node: 0.2 s of `gradient`'s 19. That program allocates the same blocks again at once, so it would wait there instead.
