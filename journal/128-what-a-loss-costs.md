# What a loss costs, in time and in memory

**The problem.** [Entry 127](127-restart-on-real-machines.md) left 27 s of a job with two failures unexplained, and a job with 64 GB written did not survive one.

All runs are of the `quick` profile, on 16 virtual machines of 4 cores and 16 GB, with 64 threads.

## Where the time goes

We guessed that a job is slower after a restart: that its pages come back small or homed, or that two teams on one machine get in each other's way.
So `survey` was made to print each shot's times, and each machine its own. Those guesses explain little.

| 560 shots, two losses of power, the second on `main`'s machine | First run | Second run (`410243f`) |
|---|---|---|
| Whole job | 187.1 s | 155.4 s |
| The same job with no failure | not run | 107.7 s |
| From each loss until the workers ran again; 5 s of it is the timeout | 5.3 and 7.4 s | 5.7 and 7.3 s |
| Work since the checkpoint | **42 s** and 1 s | 10.7 and 17.4 s |
| Shots a second, on 16 machines and then on 14 | 5.66, **4.4** | 5.55, 4.79 |
| A thread's processor time for a shot, likewise | 2.2, 2.3 s | 2.21, 2.20 s |

In the second run nothing is left over. Standing still and lost work come to 41 s, and having fewer machines to 8 s, of a job that was 48 s longer.
Stacking is slower, by 0.08 s of a shot's 2.9. Of the four machines that came to run two teams, two did as many shots as with one, and two
of the fastest did 4 to 32% fewer.

The first run shows two other things.

- **The machines drift.** Late in it one of them lost 16% of its time to its host, and did half as many shots. That is probably
  what the 27 s were too, but that run kept no such record.
- **The first checkpoint set too long an interval.** It took 1.7 s, since `main`'s machine alone sends the model, so the next was due 55 s later. Later
  ones took about half as long. The second now follows after 8 times the first one's cost, and the rest after 33 times, as before.

The first checkpoint after a restart also used to be sent whole. A lost copy is now made again on the machine that will hold the next, which is then sent
only what has changed: 244 MB of 626.

## With no failure

| In the order in which they ran | `--run-ahead` | `restart` | Checkpoints | Their whole time, from pause to commit |
|---|---|---|---|---|
| `survey`, 560 shots | 111.3 s | 107.7 s | 4 | 4.2 s |
| `wave`, 1,024 planes of 256 squared, 5,400 steps | 168.1 s | 160.3 s | 6 | 6.0 s |
| the same, `restart` first | 200.3 s | 151.0 s | 6 | 6.4 s |
| the same, with no partner | 217.6 s | | | |

Checkpoints do not make a job faster. Other jobs shared these hosts, and took up to 19% of one machine's time in the slowest run, so such pairs cannot tell 1.03 from 1.05.
The last column can. Had `wave` stood still for all of it, the ratios would be 1.039 and 1.044. It does not: in a run that timed its
steps, checkpoints of 2.5 and 0.6 s delayed it by 1.2 and 0.3 s. Nothing was changed to make them cheaper.

## 64 GB

Each machine has 4 GB of the job's, a copy of that, and a copy of its neighbour's, and 2.3 GB free. After a loss one machine must run 8 GB.

| | |
|---|---|
| Spread the lost share over many machines, page by page | The 13 GB that were lost would fit, with little left for another checkpoint. Shares would have to be split by thread. Not built |
| Keep copies on local disks | It would write a program's memory to disk unasked, and `--data` is the way to ask. Not built |
| **Give up copies that another machine has too** | Chosen. The job goes on, and says that another loss may stop it |

Each vote now says how much room its machine has, and how large its shares are, so all agree on who gives up what. The machine that runs two shares loads
the one that has another copy, frees it, and then has room for the other.

Reading found a second way to run out. A checkpoint was put off only if a machine had no room for what it *read*, though it could be sent far more than that.
Each now says first whether it has room for what it will be sent.

The first checkpoint paused the job for 7.7 s, sent 68.8 GB, and was whole after 71 s. One machine then lost power. The workers ran again 8.0 s later, no machine had less than
1.7 GB free, and the job ended right. No later checkpoint fitted, so the job had fewer copies to its end.
