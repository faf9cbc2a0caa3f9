# Where the documents disagreed

In 0.3.0, one page often promised what another took back. The stronger promise now stands wherever the code keeps it. Where the code does not, and could, the promise stands too and the rest is [a known bug](../docs/KNOWN_ISSUES.md).

| | The stronger promise | How it stands |
|---|---|---|
| 1 | What cannot work stops the job with the reason | It stands, and is **not kept everywhere.** LIMITS.md and the known bugs have the silent cases. A counting poll, a deferred reduction and atomic changes between ranks of C are mended |
| 2 | A race-free threads program gives its native answers | Kept for mutexes by [the new default](700-posix-by-default.md), and for release stores that are polled. Those that are not are a known bug |
| 3 | Only two things give a silent wrong answer; a pause never does | The first was untrue, and is gone. The second is of `stop` and `continue`. Under `restart` a machine that wakes can make one call on a file, and FAILURES.md now says so |
| 4 | Under `restart` any machine may die, and output and files are as from one run | **Not kept to the letter.** Nothing can show output and record that in one step, or undo a socket. The job says when output may repeat, and stops for the rest. The README links to that list |
| 5 | Ranks with `--data` outlive their workers | Only without `restart`, which they may have. Every page now says so |
| 6 | The job warns when a mutex has left unlocked writes behind | None is left behind any more. Under `auto` nothing warns of writes under *another* lock, and the memory model says so |
| 7 | An unlock that cannot be saved never returns; no wake-up is spurious without a failure | Kept: OpenMP's locks run ahead only where all do. A wait also returns once after `--resume`, as POSIX allows |
| 8 | Atomics and fences work and publish | Kept for floating-point updates, older compilers and code among data. Generated code and handlers in a wait are known bugs. Weaker fences leave no instruction, and need ordered stores |
| 9 | A section whose holder dies never happened | Kept for a create, post, once or barrier ([710](710-writes-that-are-held-back.md)). The shared word of a long inner section is a known bug |
| 10 | Descriptors are shared; `--cache` is the most that a node keeps | A few calls on another thread's descriptor still stop the job, as THREADS.md lists. `--cache` is no hard limit, and the help now says so |
| 11 | The header's functions | There are eight, as RANKS.md says |
| 12 | Under `auto` every mutex passes on unlocked writes | Kept, in every job, and the help says so |
| 13 | lockclock survives the loss of a machine, and writes are on two before the unlock returns | That depends on the mode. The help now says what each does |
| 14 | With `--host-index` all commands exit with the program's status | Kept, by [the one ending](721-one-ending.md) |
| 15 | Every decoder of network input is fuzzed | The wardens' two were not, and are now targets, so far with only the short run of `make test`. What is done with their messages, and with those that open `--data`, is not fuzzed |
| 16 | Linux 5.11 is enough | It has the calls that are needed. No kernel before 6.18 has been tried, and THREADS.md now points to that |
