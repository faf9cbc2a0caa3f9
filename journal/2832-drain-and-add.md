# 2832. Machines leave and join by a planned incarnation

**The problem.** To take a machine out, one killed it: that cost the timeout and the work since the checkpoint. One that came back idled until the next failure.

**The choice.** The initiator takes a checkpoint after which no worker runs, and votes with an *intent*. The others vote at once. The successor is chosen from all votes as ever, and only then are the leavers taken out. So Raft, the files' proofs and the output know nothing new.

| Option | Verdict |
|---|---|
| Move threads while the others run | Locks, pages and barriers would all have to know of it. Not built |
| Copy the leaver's shares before the pause | A second way to move shares. Now one that has a last copy stays for an incarnation that only copies |
| Check beforehand that the rest can run the job | Memory, files and processors are checked when it is put back, and a second check would drift. So the leaver waits as a spare, and an obstacle takes the change back |
| Take a spare in at the next ordinary checkpoint | Up to five minutes idle for a large job. A change is rare enough to pay for its own |
| More machines than the job began with | Ports, node numbers and `--data` are laid out by that count. A new host takes a vacant place |

**Flapping.** A machine whose link comes and goes would fail the job each time that it is taken in. So one that was left out is on probation, for ten timeouts and then twice as long. A new warden has none.

**Stragglers.** Time at barriers would blame the machine to which the program gives most work. The kernel's `schedstat` and steal time tell what the workers wanted and what they got, which the program cannot skew. It misses a slow processor or link.
Below 40% a machine is drained, since those that take its threads may run at half speed.

**Newcomers found nothing.** Any majority of wardens without a job may found one. Once the command starts wardens again, a majority of those can outlive the members, and only the order of their starts kept them from running the program again on top of its files. So they are told that the job has begun, and the command ends when only such are left.

**A join gives up no copy.** The independent check took a machine in while memory was short. The deal shed copies as after a failure, and the next death ended the job. A drain may still shed some, and says so.

**Stalls.** One run each, on 16 emulated machines with 16 MB each, at a load of 160 to 240 on 32 cores. The longest gap between two steps of 50 ms was 0.7 s for `drain`, 1.0 s for `add`, 2.4 s for SIGTERM and 6.3 s for a killed rack of four, with a timeout of 5 s.
