# What a child has closed, and what it was cut short in

[2610](2610-what-children-have-made.md) left two cases. Both came from taking the end of a child's whole family as the only moment at which its files are known.

## Another program's line in a child's new file

Whatever a running child had made passed for its own, and went aside with any line that another program had added.

| Option | Verdict |
|---|---|
| Stop if a running child has made anything | It ends a job that fails during `gzip`, `cp` or a compilation |
| Stop only if it was made with `O_EXCL`, or after a look | `gzip` and `cp` do just that |
| Stop later, if the second run does not make the same bytes | It comes after the harm, and strikes every file with a date in it |
| Report each write | The only full answer. But a filter cannot tell a file from a pipe, so each write of a pipeline would wait for the warden, and could fail with `EINTR` |
| inotify | It misses other machines, and its events come after the fact |
| **Report `close` and `dup2`, and log the file's length and time when the family's last descriptor goes** | Built. A file that is newer than that stops the job before anything is changed |

All but the last were only reasoned through. `exit_group` is not reported: a handler could make it return, and libc then crashes. A descriptor that goes with its process is noticed at the family's next call, or within 40 ms.

**What went wrong.** `(writer &) > file` stopped a job that was alone: the process between had ended, so the writer was nobody's descendant. The node's orphans are now searched too. A child's `touch` had to be reported as well. On a file server the look comes after the `close`, within which the file may get its time.

**Cost.** Milliseconds in a watched child, in three alternating runs at a load of 125 on 32 cores, against `d9a132ef`.

| | Before | After |
|---|---|---|
| Five runs of `gcc -O3` | 854 to 980 | 842 to 942 |
| `cat` of 1,000 files | 305 to 446 | 272 to 445 |
| The same with `--data`, which has [2851](2851-four-things-that-going-back-did-not-know.md)'s readings too | 181 to 321 | 676 to 948 |
| A shell's 300 `>>` to a file that it has made by `>` | 23 to 50 | 307 to 500 |
| The same with `--data` | 50 to 67 | 1,601 to 2,504 |

Each such `>>` takes two records, and with `--data` a sync. A log that is begun by appending takes none.

**What is left.** Another program's write while the child has the file open still goes aside, and has a case. `close` now shares the `EINTR` of a watched `open`.

## A half-written update

A child that renews an older file only if that is out of date found its own half of it, with a new time.

| Option | Verdict |
|---|---|
| Save the older file, and put it back | The native answer, for a copy at each `>`. It does not cover a child that appends or updates in place, unless every file that is opened for writing is copied |
| Put only its time back | It misses `[ -s table ]` |
| Stop at going back | It strikes `cp new old`, and every tool with an older log |
| Stop at a child's look | `cp` and `ld` look before they write |
| **Stop at a read or a rename, or when a child ends that has looked and not written** | Built. The parent's `wait` has yet to return then |

A `make` that is cut short therefore stops the job if it had renewed older files in place, even whole ones: nothing shows that it would not have opened them again.
