# Ten minutes of churn, and a starved machine

## The questions

1. With one starved machine, is a job back to 80% of its speed within a minute? Emulated machines cannot say: they share a kernel, so none is ever drained, and those that take its threads have cores to spare. It needs 20 real ones.
2. Does a job keep 80% for ten minutes while a tenth of its machines are replaced every minute? [Emulated machines](2963-churn-and-the-cost-of-each-fault.md) gave 82% by arithmetic. So thin a margin depends on what real links and fresh memory cost.

## A starved machine

`ticker 80 32`, with no option, on 20 virtual machines of four cores (`4c648d84`, the `quick` profile). It has three barriers in each step, so it goes at its slowest machine's pace. After 35 s, spinning processes were started on one machine.
The hosts starved others by themselves: up to four machines had 20 to 45% of their time stolen, and the undisturbed speed wandered between 9 and 20 steps a second. Every answer was right.

| Spinners | Steps a second before | Starved | Named after | Drained after | Stall | Back at 80% after |
|---|---|---|---|---|---|---|
| 16 | 13 to 20 | 6.5 | **never** | **never** | | **not in 85 s** |
| 64 | 12 | 1.4 | 15 s | 23 s | 20 s | 55 s |
| 16 | 16 | 5.5 | 17 s | 27 s | 5.6 s | 45 s |

**The aim is met in two runs of three.** A fourth, of 22 s, was only for looking at the scheduler's counts. In it, and in the last run above, the job had already begun to drain four and two machines that their hosts starved.
After the last run's drains, 17 machines made 20 to 26 steps a second, more than the 20 ever had.

Why the first run named nobody was not found, since a job does not log its machines' paces. We suspect [the test of whether the others wait](2961-who-waits-for-a-straggler.md). These workers run for 3% of their time, and the sound machines' share of that includes the cost of waking, which a busy machine is spared.
The rule was not changed on a guess.

## Churn

The same job, on another rental of 20, built for release, once. It ran calmly for a minute. Then for ten minutes two machines a minute had SIGTERM, `main`'s among them, and each was started again with `--rejoin` as soon as its command had ended. A calm minute followed.
Every checkpoint carried 2.7 GB. On average 3.6% of the time was stolen, in bursts. The answer was right, and no step was done twice.

| | Steps a second | Stood still |
|---|---|---|
| The minute before | 32 | 3% |
| **The ten minutes** | **19;** 10 to 28 by the minute | **24%** |
| The minute after, on 18 machines | 38 | 0 |

**That is 55% of the undisturbed speed, and the aim is missed.** The stalls alone leave 76%.

- A replacement is two regroupings, and stopped the job for 7 to 17 s, where emulated machines had lost 10.5.
- The first 10 to 20 s after one were often slow too. Why was not measured.
- The job drained five machines by itself, as their hosts starved them, and so it ran on as few as 14. Three of those came back at their turns. Starvation came in bursts, but a drain is for good.
- Twice the job said that no checkpoint could be taken for now, since workers had not stood still in time. The regrouping followed within 3 s.

The next step is still to take the new machine in at the drain's own restart. The job did that once, by chance, when a newcomer was already waiting.

## 256 emulated machines

`many_machines.py` ran three times on one quiet machine of 32 cores (`8d04a4c4`, the `quick` profile). Two runs started in 5.9 and 2.8 s, took a checkpoint, lost a rack of 16, ran again after 13.5 and 8.5 s, and gave the native digest. A warden had at most 23 threads.
The third ended in the script itself, which sent SIGKILL to a child that had just died with its warden. The script is mended, and was then run only on 16.
