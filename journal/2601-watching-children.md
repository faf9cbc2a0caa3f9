# Watching children

**The problem.** A child's calls were not seen. So its inputs were guessed from its arguments ([1982](1982-where-a-command-leads.md)), its drafts were followed by inotify, and any change during its life passed for its own. Seven cases lost data or answered wrongly by those guesses.

**The choice.** A seccomp filter with a listener, which the child installs between `clone` and the program's next instruction, and hands to its warden. 1982 had rejected that for two reasons.

| Objection | Answer |
|---|---|
| A child that outlives the warden fails each `open` | The warden leaves a process that answers every call |
| It forbids setuid children | The job stops before one runs. So children are watched only under `--rerun-children`, or once the program has lost its process id |

**What is recorded.** Each file that is read, each name that is changed, and how the child has left those. Nothing of a child's is put back.

| Option | Verdict |
|---|---|
| Undo a child's changes as the program's own | Its writes would have to be reported too, to tell them from a rival's. That is a round trip for each |
| Make any change to a file of the job's irreversible | It stops a job whose child rewrites the same bytes, or whose temporary file is gone again |
| **Excuse nothing, and let the checks of inputs and written files decide** | Built. Such a change only asks for an early checkpoint |
| Stop if a child uses an inherited list | It would have ended jobs that went back before. The offset is logged as the program's own is, and only writes and pipes stop |
| Watch under `--data` too, for the inputs that `--resume` compares | It would forbid setuid children, such as some container starters, to jobs that never asked. An unwatched child's change now makes `--resume` refuse |

**What went wrong.**

- A loop that removes what its children make stopped the job: the second file under that name had no history. Such a removal is no longer recorded, since the child makes the file again. A loop that renames them stopped too: a file that is just as a child has left it now begins a life of its own.
- `cp` opens its target with `O_PATH` first, which passed for a reading, so its copy was no product.
- A waiting call is ended by any handler. `dash` has no `SA_RESTART` on `SIGCHLD`, and with a background command in each turn, 5 of 1,200 `cd`s failed. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` did not close that window. Leaving `chdir` out of the filter would not have mended patterns or `test -e`.
  The listener now adds the flag to each handler of `SIGCHLD`, and none of 4,800 failed. Other signals keep the fault, and have a case.

**Cost.** With 140 runnable processes on 32 cores, alternately, three runs each. A `gcc -O3` makes about 790 reported calls.

| | 0.4.0 | Watched |
|---|---|---|
| A job of 20 compilations | 10.8, 10.9, 11.1 s | 11.3, 11.8, 11.8 s |
| Its fastest compilation | 452 to 467 ms | 462 to 485 ms |
| Its median | 498 to 517 ms | 542 to 582 ms |
| The Devito example with a cold cache, five runs, at a load of 140 to 220 | 8.6 to 9.3 s | 6.2 to 7.0 s |

Each call wakes the warden, so a crowded machine pays most: at a load of 150 to 220, single compilations were about a fifth slower. Devito's gain is not the watcher's: its kernel ran in a third of the time, since nodes no longer spin on a crowded machine. No idle machine was measured.

**Systems.** The tests of watched children pass as `nobody`, on Linux 7.3 and, but for Devito's, on 6.1. No kernel before 5.19 was tried, so the filter's fallback for those has never run.

**SIGTERM.** Status 0 cleared a child unless it had a handler, and then only 250 ms counted if the job could not go back. Now it clears only a child with no handler, no blocked SIGTERM and no children, and the 2 s always count. Five degrees of suspicion became two.
The price is that a job without `--rerun-children` cannot be resumed if a script of its own ended in those 2 s.
