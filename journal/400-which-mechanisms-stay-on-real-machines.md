# Which mechanisms stay, on real machines

## The problem

Entries [202](202-which-lock-mechanisms-stay.md) and [290](290-which-mechanisms-stay.md) were measured on a loaded host, and left nine mechanisms in doubt. Others had never been
listed at all. So each was switched off alone on virtual machines of four cores, in five pairs that were taken in turn. It stays if a promise needs it, or if a program that the README recommends is then
10% slower or sends a quarter more. Times are seconds from launch to exit, of builds without link-time optimisation, but for `b93ffda`. A pair has one seed and one group of machines, and "slower" is the median over the pairs.

## Barriers

These runs had packets of 1,500 bytes, and the code as it was before any of these removals.

| Job | Without | With it | Without it | Slower | |
|---|---|---|---|---|---|
| `solver --steps 100 --run-ahead`, 16 machines | meshes | 9.4; 8.4; 10.9; 10.9; 10.5 | 12.5; 11.2; 17.1; 14.2; 18.9 | 33% | stay |
| the same | interludes | the same | 13.0; 10.8; 16.2; 11.1; 13.5 | 29%, and 2.7 times the packets | stay |
| `survey --shots 128`, `continue`, 8 machines, four threads to a core | witnesses | 58.0; 67.5; 69.6; 77.3; 55.8 | 88.5; 91.0; cut short; 90.9; 78.0 | 37% | stay |
| the same | teams' priorities | the same | 61.4; 67.1; 72.4; 87.7; 60.9 | 6% | see below |
| the same | deferred rounds | the same | 62.8; 65.7; 75.1; 81.1; 82.0 | 8% | **gone** |
| the same with 48 shots | deferred rounds | 25.8; 23.9; 35.6; 26.3; 24.7; 26.9 | 31.6; 32.0; 37.2; 23.5; 31.6; 37.6 | 25% | |
| 24 shots, one thread to a core | deferred rounds | 22.2; 26.5; 29.3; 38.4; 34.6 | 27.7; 26.2; 28.8; 33.1; 32.4 | -2% | |
| `survey --shots 64`, `restart`, 16 machines | deferred rounds | 12.0; 11.1; 10.3; 10.0; 10.3 | 15.1; 11.1; 11.1; 10.0; 15.4 | 8% | |
| the same | detours | the same | 12.4; 10.2; 10.2; 11.0; 10.3 | none, and 11% fewer packets | see below |

The short jobs were a mistake. With one or two shots for each team, the time depends on which machine takes the last shot. So deferred rounds were then removed in earnest, together with
the gathering of arrivals, arrivals that overtake their halos, and rounds that begin before the last arrival is confirmed. The rest of this entry had large packets.

| Job | With them | Without them | Slower | `b93ffda`, three runs just after |
|---|---|---|---|---|
| `survey --shots 128`, `restart`, 16 machines | 25.0; 25.0; 24.2; 21.0; 22.0 | 23.8; 24.7; 23.8; 21.9; 21.9 | -1% | 20.1; 23.7; 20.2, with one run of ours among them: 21.3 |
| `--shots 16 --passes 10`, `restart`, 4 machines, deferred rounds alone | 13.2; 15.1; 15.2; 14.4; 16.2 | 16.0; 15.9; 17.1; 21.6; 16.1 | 12% | |

**So their removal costs something:** nothing for the main job under `restart`, although it has 2.6 times as many rounds, and about a tenth if it stacks ten times as often or waits for its unlocks. It was not timed on 64 machines,
where a round is longer. In return 720 lines, 14 planted bugs and four words went, with the hardest argument in the protocol, and recovery no longer waits for a round. The last commit that had deferred rounds is `c34675d`, and the
last with the other three is `3bc68d7`.

## Locks

All are `survey` under `restart` on 4 machines, but for the last three.

| Job | Without | With it | Without it | Slower | |
|---|---|---|---|---|---|
| 32 shots | guessed tokens | 18.7; 19.5; 16.9; 16.1; 17.9 | 24.8; 20.9; 20.9; 19.9; 18.7 | 24% | stay |
| the same | biases | the same | 20.0; 18.8; 17.4; 17.4; 18.4 | 3% | |
| 16 shots, `--passes 10` | biases | 17.4; 16.4; 13.9; 15.5; 15.2 | 19.3; 17.1; 19.4; 17.2; 15.8 | 11% | stay |
| the same, in MB | notices that name locks | 627; 718; 706; 724; 649 | 881; 914; 867; 892; 872 | no slower, but 27% more bytes | **gone** |
| each thread goes round 64 mutexes of its own | biases | 2.1; 2.4; 2.5; 3.0; 2.8 | 4.3; 5.0; 5.4; 4.6; 4.6 | twice | |
| `scatter` on one machine, thousands of sections a second | glimpses | 30.2; 26.2; 35.9; 26.6; 35.3 | 21.0; 32.3; 29.7; 29.6; 26.7 | 17% fewer, within wide noise | stay |
| `hot`, the same | waking waiters ahead | 18.1; 15.7; 18.0; 15.5; 15.4 | 18.1; 18.4; 19.2; 17.3; 15.0 | none | not settled |

A write-back's notice used to name its locks, so that the node which had made the bytes could keep the page. That is just over the line in bytes with ten passes. But it saved no time there, and under 6% of the bytes with one pass
(on posed machines), so we took the shorter code. The last commit that had it is `248d5a5`.

Waking ahead acts only where cores are to spare, which four never are. Our larger host was too loaded to tell: `hot` ranged from 300 to 9,000 sections a second. It stays on [its earlier runs](180-sections-again.md).

## Two that we removed and put back

- **Biases** went in `760a660`, on the 3% above. We had taken the main job to be `survey` as it is by default. But a job that adds many short sections to a shared result is what the README recommends first, and the next two rows showed the cost.
- **Teams' priorities** went in `c6a3fa2`, since 6% is under the line. But losses add up. Without them, deferred rounds and notices that name locks, `survey` under `continue` on 8 machines took
  68.4, 79.9, 69.0 and 76.3 s, where `b93ffda` took 66.9, 64.7, 62.7 and 60.9. That is 17% slower, and two pairs were beyond the 20% that we allow. So the priorities, which are 35 lines, came back. The sum was not timed again.

## Two that stay against the rule

- **Detours.** No job above needed one, though up to six began in each. But the fault test `peak-detours` cuts one path until the workers have gone on, and allows no machine to be lost for that.
  Without detours it fails: the workers stand still until a healthy machine is dropped.
- **Publishing what many locks would repeat.** No recommended program reaches this bound. Without it, on one host, 2 MB that are written twice under 256 mutexes send 2.1 GB in 15 s, where they send 21 MB in 2 s. That is too steep a cliff for 45 lines.

## Early notices: removed

A homed page's notices used to leave while its publication was still being replicated, and fetches of it were put aside meanwhile. Under `stop`, on 4 posed machines 20 ms apart, a step of `solver --planes 202 --side 96`
took 211, 192, 205, 209 and 200 ms with that, and 231, 202, 205, 204 and 213 without: 5% more. The last commit that had them is `e562f36`.

## Creating threads: batches removed

A creator used to run on while its node [registered threads in batches](96-starting-threads-together.md). Now a creation is a question like any other. Starting 64 threads on 16 posed machines, 2 ms apart, took 58, 51 and 55 ms under
`stop`, and takes 218, 216 and 219. With `--run-ahead` it was 63, 66 and 97, and is 97, 82 and 76. A join also asks for its thread's number now. That is 2% of the shortest job above, for 250 lines. The last commit with batches is `760a660`.

## All together, under `--link`

`survey --threads 16 --shots 4 --steps 600` on 4 posed machines at `--link 2ms,200M`, on a shared host. The rival is the code from before this entry, and other changes lie between the two.

| | Load | Before | After | Slower |
|---|---|---|---|---|
| `--run-ahead`, at `e365326` | 30 | 2.22; 2.24; 2.11; 2.10; 2.24 | 2.72; 2.17; 2.12; 2.05; 2.01 | -2% |
| the same, before notices lost their locks | 70 | 6.5; 5.7; 6.9; 8.3; 8.0 | 6.2; 6.6; 7.6; 7.8; 10.1 | 10% |
| `continue`, likewise | 70 | 20.2; 20.0; 15.5; 17.6; 21.5 | 20.5; 23.1; 17.9; 19.8; 21.3 | 12% |

## One way to meet?

We looked for one mechanism in place of several, and found none that is smaller.

- **Seats and meshes** are both a team that has been taken off the registry. But a seat is a futex that needs no node, and a mesh of one node would cost each of `survey`'s 2,400 barriers in a shot a visit there.
- **Whoever wrote the bytes could pass them on,** in place of a round. That holds only for a barrier of all workers, since a smaller team may have heard of an outsider's writes. `survey`'s teams always have, through the queue of shots, so it could not have replaced
  deferred rounds. It would spare a mesh its rounds, but as a second path beside them, and reductions [no longer take a lock](217-reductions-without-a-lock.md). Not built.

With deferred rounds gone there is one way to do without a round: no member has used a lock.

## The agent

`Agent` had 92 methods in 11 files. Biases now belong to `LockUser`, arrivals to `BarrierUser`, discards to `Discards` and unanswered questions to `Clients`. Each returns what is left to do, and calls nothing back.
What remains is the one thing that connects them, a worker's task, in about 50 methods in six files.
