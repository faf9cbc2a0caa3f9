# A command in doubt is a guest

With `--host-index`, a killed command's successor may be a retry or the next of a loop. [1371](1371-a-returning-command-or-the-next.md) and [1470](1470-what-a-loop-can-change.md) guessed which, from variables, pipes and
2,000 nearby files. The guess failed both ways: a loop that changed a far file gave a total of 13 for 4, and a rank that rewrote a near one kept its machine out. The two cannot be told apart, so the rule must be right for both.

| Option | Verdict |
|---|---|
| Only `--rejoin` rejoins | Right, and the shortest. Lost: the same command is promised to rejoin |
| A given `--name` is the job's identity | Lost: people name a job for `status`, and keep the name in a loop |
| The same session or parent means a loop | Lost: one more guess, which `setsid`, `sudo` and ssh defeat |
| Leave when a worker opens a file that changed while the machine was away | Lost: snapshots that the job wrote meanwhile look the same, and a child's reads are not seen |
| Stay a spare until `lockclock add` | Lost: a spare has no vote, so three machines could not lose a second one |
| Rejoin in full, but run no worker | Chosen |

Only workers see what a command was given. So a *guest* cannot change the answer, and still gives the job what it needs most from a returning machine: a vote and copies. Ranks under `stop` and `continue` always came back so.

1470 had found the second half. If the guest was the loop's second command, that machine's third meets the others' second. So a machine that has been a guest starts no worker for a like command, and such a job ends with 70 and the remedy.
`--rejoin` says that there is no loop, and lifts both rules.

The doubt comes from one fact: the machine's last like command left its record behind. After a reboot there is none, and no loop either.

**What it costs.** A retry without `--rejoin` computes nothing on that machine, and the same job is refused there afterwards. A loop without names ends after a failure, where the guess let most go on.
The comparison of circumstances, files and pipes, and the enquiry whether the last job still runs, are gone: about 500 lines.

**What no rule can see.** A loop whose commands each have a fresh `/tmp` leaves nothing behind, and is the same as a machine that has rebooted. A command that ends before its job has formed is the same as one that a user corrects and repeats. Both need `--name`.

Nor does any rule about joining help where the loop rewrites a file on a *shared* disk. Two of three machines were killed in turn, and came back as guests. All ranks moved to the third and the job ended, but they had kept their
directories, read the rewritten files there for the first time, and gave 21 for 3. To the job that is an input which was delivered before it was read, whatever the next command's name.
