# A process id after going back

**The problem.** A program that has asked for its process id keeps it when the job goes back, since the number is in its memory and in the names of its files. Its own calls are turned to the real process.
A child's were not: `kill -USR1 ID` failed, or could have hit a stranger, and the job ended with 0. [1362](1362-ids-and-users-after-going-back.md) argued that there is neither a fix nor a harmless stop.
It asked each to cover every case alone. Together they cover what a job does with the number.

| Option | Verdict |
|---|---|
| Start `main`'s new process with the old id, by `clone3`'s `set_tid` | **Built.** All is then native, for children, `/proc` and an operator alike. It needs `CAP_CHECKPOINT_RESTORE`, and a free id |
| Otherwise stop before a child is given the number | **Built.** It is looked for as a word of an argument or of a new variable, after `/proc/`, and in a pid file that such a word names |
| Reach the id without a privilege, by using up all others | It would turn over the ids of a machine that others use, 4 million of them under systemd, at each restart of any Python job |
| A seccomp filter, or a preloaded library, in children | As in 1362: they miss `ps -p ID`, and the filter breaks setuid children |
| Give a child the new number in place of the old | A shot's number would be changed too: a new wrong answer |
| Never go back once the id is known | It stops every Python job |

**What the stop costs.** It needs a failure, a program that had asked, and a child with that very number. A shot's number can be taken for the id, mostly in a container, where ids are small. A file that is named after the id does not count.
Programs that only call `getpid` and run children go on as before.

**What is not seen,** without the privilege: an id that reaches a child through a pipe or inside a longer file, and one that a rank's child passes to `exec` itself, since no call of such a child is trapped.
An operator who uses an id from before the restart is told by `kill` that there is no such process, as for any program whose machine has died. Ranks never get their old ids, which would take a record in the log for each.
