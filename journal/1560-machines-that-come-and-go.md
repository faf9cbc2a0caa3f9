# Machines that come and go

## The problem

Under `restart` a preemption notice counted as a crash, which costs a failure timeout and the work since the checkpoint. With `--data` over ssh the work was kept, but the leaver fell silent and the timeout was still waited for.
A machine that came back stayed idle until the next failure, and no other could join.

## The options

| | For | Against |
|---|---|---|
| Move threads and pages while the job runs | only the leaver's memory moves | locks, pages and barriers would have to learn of moving, in the regime that has one copy of everything. Not built |
| **A last checkpoint, and a restart in which all vote at once** | nothing below the wardens changes, and the simulator's judge applies | every machine loads its part again, so the stall grows with a machine's memory |

The second is built, as a *regrouping*. `benchmarks/elastic.py` measures it.

- **A leaver stays until workers run without it.** Until then it is a spare with its shares, so a crash during the repair loses nothing. If leavers have every copy of a share, one more incarnation keeps them, only to copy it.
- **A planned change must not end a sound job.** The first draft stopped when a newcomer could not start: it failed the job's ten tries in a row. One with another program hung it. Now builds are compared, and any obstacle reverses the plan.
- **Newcomers get shares that exist.** An idle member would make up to 16 new ones, and their number would grow with each replacement.
- **A machine that was cut off is on probation.** When it was taken back as soon as it was heard, a story dropped a sound machine in place of the bad one.
- **Addresses are not agreed.** A head numbers new machines, or else the user does. Each connection carries the list ahead of its beats, so Raft's entries have no addresses.

## What is left

- Without `--data`, SIGTERM to every process of one machine is still a crash: workers get their own signals, and nodes die of it. A worker tells its warden first, so no checkpoint has what a handler made of it.
  Reading `SigCgt` in `/proc` was tried for that, and failed: the runtime always catches the signal. Diverting it in every job, and giving it back if no warden has had one, would mend this.
- With `--data` and `--host-index`, SIGTERM to one command stops the job, as 0.3.1 documents and the independent check requires.
- A share's pages are stripes, and not those of its threads, so a newcomer fetches its threads' pages as they fault.
- A replacement is two regroupings. `add` could name the machine to drain, and make it one.

## Figures

`benchmarks/elastic.py --minutes 2` at `6ce7038e`, the `quick` build, one run each, on 32 cores of an AMD EPYC that ran nothing else. Ten posed machines had two threads and 200 MB each. Every answer was right.
The host had other tenants, and the undisturbed speed ran from 115 to 230 steps a second between runs, so the shares are rough. It was measured before the first checkpoint, so they include the cost of checkpoints.

| Scenario | Speed | Aim | Longest stall | Work lost |
|---|---|---|---|---|
| One machine of ten replaced each minute, for 2 minutes | 65% | 80% for 15 minutes: **missed** | 4.1 s | none |
| Two threads share a core with 16 busy loops; named after 15 s, set aside after 17 s | 1% before, 27% after | 80% within a minute: **missed** | | none |
| SIGTERM to one machine | | | 1.8 s | none |
| Two deaths before the first checkpoint | | | 5.4 s | all 14 s |

The deaths came too early to time the paths of [1562](1562-more-failures-than-copies.md), which only the tests have run. The script should wait for a checkpoint first.

Four stalls of at most 4.1 s explain under half of the first row's loss, and none of the second's. So a job is slower after a regrouping than before, and the cause is not known.
To look at first: threads that are bound to one core after a move, and pages that were loaded away from their threads.
