# A process id after going back

**The problem.** A program that has asked for its process id keeps it when the job goes back, since the number is in its memory and in the names of its files. Its own calls are turned to the real process.
A child's were not: `kill -USR1 ID` failed, or could have hit a stranger, and the job ended with 0. [1362](1362-ids-and-users-after-going-back.md) argued that there is neither a fix nor a harmless stop.
A privileged job has a fix.

| Option | Verdict |
|---|---|
| Start `main`'s new process with the old id, by `clone3`'s `set_tid` | **Built.** All is then native, for children, `/proc` and an operator alike. It needs `CAP_CHECKPOINT_RESTORE`, and a free id |
| Otherwise stop before a child is given the number, as a word of an argument, a variable or a pid file | Built, and taken out. A shot's number can equal the id, above all in a container, so it stops ordinary programs. It also misses an id that goes through a pipe |
| Reach the id without a privilege, by using up all others | It would turn over the ids of a machine that others use, 4 million of them under systemd, at each restart of any Python job |
| A seccomp filter, or a preloaded library, in children | As in 1362: they miss `ps -p ID`, and the filter breaks setuid children |
| Give a child the new number in place of the old | A shot's number would be changed too: a new wrong answer |
| Never go back once the id is known | It stops every Python job |

**What is left.** Without the privilege the bug is open, and has a case in `tests/known_bugs`. Ranks never get their old ids, which would take a record in the log for each.
