# 1961. The checkpoint from before a signal is kept

With `--data`, a checkpoint that has a program's answer to Ctrl-C must not replace the one before, or every `--resume` only finishes that answer. So checkpoints were put off for an hour after SIGINT, and for ten minutes after SIGHUP.
That cost SIGTERM its last checkpoint, held output back, and did nothing for the SIGUSR1 of `sbatch --signal`.

A handler that sets a flag for "end after this step" cannot be told from one that sets a flag for "open the log again". The losing options were argued, and not built.

| Option | Verdict |
|---|---|
| Exempt the last checkpoint | Lost. Ctrl-C and then `kill`, because the tidying is slow, would lose all the work |
| Put them off after SIGUSR1 too | Lost. A program that answers by printing its progress would show nothing for as long |
| Put them off until as much work has followed the signal as came before it | Lost. A SIGHUP on the second day would stop checkpoints for two days |
| Keep the earlier one beside the later, and choose when the program has ended | Chosen |

**A wrong first verdict** was that the last option loses too. Each objection to it had an answer:

| Objection | Answer |
|---|---|
| Its undo log grows without end | It is given up at four times the largest log of one checkpoint, and 16 MB |
| A file that another program has changed since would refuse the resume, with the last checkpoint gone | The choice is made as the disks are read, and nothing is removed before the files are verified. A refusal is noted, and the next try takes the last |
| Its shares are not repaired when a machine is lost | A warden that lacks one offers the last checkpoint, and the vote takes the latest that any offers |
| A failure days later is no answer, and would cost those days | With over an hour of work at stake, the last is tried first. A wrong guess there costs one more `--resume`, and no work |

**Left.** A program that outlives a signal, and much later fails twice with one status for another reason, does the work since that signal again. The simulator's programs get no signals, so only tests on real processes reach this code.
