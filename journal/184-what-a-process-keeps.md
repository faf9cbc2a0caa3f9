# What a process keeps for its threads

We wrote some fifty small scenes in C, C++ and Fortran, each about one thing that a library or the kernel keeps for a whole process. Each ran natively
and with `--nodes 4 --workers-per-node 2`. These differed, all with status 0.

| Scene | What happened | Now |
|---|---|---|
| `main` calls `chdir`, `umask`, `setenv`, `tzset` or `setlocale` between two regions, or assigns to `stdout` | The team kept what it had at the first region, and so worked in the previous shot's directory | It follows |
| `std::cout << std::setprecision(12)` or `rdbuf` between regions; `setfill` or `std::cerr`'s format at any time | Threads printed six digits, or to the wrong place | They follow |
| A thread changes one of those | `main` never knew | It follows |
| Fortran's `RAND` in six threads | Five of them drew the same number | One sequence |
| `RANDOM_SEED` in `main`, then `RANDOM_NUMBER` in threads | The threads ignored the seed | The native numbers |
| `GET_COMMAND_ARGUMENT` in a thread | Blank, with a count of -1 | The program's |
| `srand` after threads have drawn many numbers | They went on with their old batches | They drop them |
| `fesetround` or `feenableexcept`, then `pthread_create` | Only the vector unit's state was inherited, so `fegetround` and `printf` differed | Both units' |
| `rewind`, `fseek` or `ftell` of `stdin` in a thread | It moved the descriptor beneath `main`'s buffer, and wrong lines were read | It seeks in `main`'s stream |
| `fflush(NULL)` | It missed other threads' streams | It asks every thread that holds a descriptor |
| Threads `fwrite` binary traces to `stdout` at once | They were cut at bytes that looked like line ends, and mixed | Each call stays whole, once one has had a zero byte |
| `rewind(stdout)`, to fill in a file's header | The header was appended | The job stops |
| `rewind(stdin)` with `--on-failure restart` | A warning, and no more input | The job stops |
| `std::cin` in a thread after `sync_with_stdio(false)` | It skipped what `main` had read ahead | The job stops |

## Settings

Before it synchronises, a thread compares ten settings with what they were, and posts those that differ in a shared record. Afterwards it glances at
the record's count, and takes the lock only if that has grown. The two settings that the kernel keeps are read only after a system call that can change
them. So a program that changes nothing sends no more messages than before. A member of a team that has promised to stay at the barrier must take no lock,
and follows at the next region's beginning.

A thread that cannot enter the new directory warns, and does not stop the job. Its poster may have left and removed it since.

The test of rewinding under `restart` asked for a warning. It now asks for a failure with the same words.

## Why the tests missed them

THREADS.md said that later changes are each thread's own. That was written for threads that a program creates when it needs them, and nearly always
holds there. OpenMP then made threads that outlive the serial parts, and nobody read the sentence again. Every test set things up before its first region.
The tests of Fortran were about units, since those had lost lines, and never asked what else the library keeps. The tests' standard output was text, and was never
sought in, and they sought only in streams from `fopen`, whose proxies have a function for it. A thread's `stdin` is libc's own stream, and has none.

## Still open

- Lines of one `printf` can be parted by another thread's, since a process's buffer empties in mid-call. That is silent.
- Batches of random numbers are not given back, so threads that take turns get other numbers than natively. Giving them back would cost a lock at each barrier.
- A signal handler that is installed after a thread has started is not that thread's, and `strtok` cannot be handed on. Both scenes crash the job.
- `clock` and `getpid` speak of one process, and `ftell(stdout)` gives -1.
- The stop for a seek over ssh has not been tried. It misses a Fortran `REWIND` of unit 5 outside `main`.
