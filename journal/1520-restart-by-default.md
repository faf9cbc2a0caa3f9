# Restart by default

`stop` was the default. It waits for a second copy of every release, and still ends at a machine's death, so it had the cost of fault tolerance without the benefit.
A threads program now gets `restart`. The difficulty is the programs that ran under `stop` and cannot be checkpointed.

| Option | |
|---|---|
| Decide before the start, from the machines and the program's imports | Memory, pipes and the length of the input are not known then. Used only for the counts of machines and copies |
| Start again under `stop` at the first obstacle | Repeats what cannot be undone, such as children |
| Let output flow, go back anyway, and skip the bytes that were shown | A program whose output depends on timing would have two runs' lines spliced, silently |
| **Stay under the wardens, log that the job cannot go back, and let output flow** | Chosen. A passing obstacle, such as a compiler that runs for a while, costs protection only until the next checkpoint |

Such a job's unlocks run ahead, where `stop`'s did not. That loses nothing, since any worker's death ended it anyway.

Running the suites of threads programs with the new default failed 11 tests of 539. Six things in `restart` would have broken programs that worked.

- Nodes keep a quarter of their memory free, so a job that fills 80% would spill without end. Wardens now report shortage, and the initiator weighs the job against all machines' room. If it does not fit, the last checkpoint and the reserve are given up.
- Standard input over 256 MB stopped the job. The rest now goes to `main`'s machine alone, a megabyte for each round trip.
- Held output had no bound. At 256 MB it flows.
- With `2>&1`, errors overtook the output, and a seek in its file stopped the job. Both streams are now one, and are held together.
- A worker connected to its warden at its first change to a file. By then a seccomp filter could forbid that, or another thread have the descriptor's number. It now connects as it starts.
- Ctrl-C lost the output since the last checkpoint. The command keeps a copy, and shows it then.

The simulator has a twist in which a tenth of the steps, or most, meet an obstacle. Its planted bug shows output without logging that first.

**Left.** A program or child that reads the output's file by name does not find what is held. A program that is driven line by line through pipes waits for a checkpoint at each answer. The failure timeout stays 5 s when checkpoints are given up, since nodes' leases are fixed at their start.
