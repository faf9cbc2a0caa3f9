# POSIX's answer by default

**Problem.** Under `auto`, a mutex does not pass on what was written under another. That was documented, but nobody can know whether a library relies on it. Debian's SQLite
does, and lost committed rows with status 0.

**Decision.** A threads or OpenMP program that names no `--consistency` gets `release`. Ranks, `bench` and `continue` keep `auto`, since their programs are written for this memory model.

**Cost,** measured on a trial build under `--link 2ms,200M`:

| Program | With `release`, against `auto` |
|---|---|
| `survey` | up to 1.7 times as long, with 18% more bytes |
| a program with ten times as many sections | 7 times as long |
| a thread that alternates between private mutexes, under `restart` | up to 240 times as long |

Each change of mutex writes the last one's bytes back, and waits for that. The README says when to choose `auto`.

**What went with it.** `release` was not quite POSIX: a signal with no mutex held and a local static that was built in a section passed too little on. And it stood for the user's word
that a loop which polls with `flush` is safe, so as the default it would have taken that check from everybody. Each has a file in [bugs](bugs).

A signal that is made while only some *other* mutex than the waiter's is held passes on what was written under that one no sooner than its unlock does.

**Tests.** The change hides bugs of `auto` and mends none. So `make test` runs the tests of threads programs a second time with `TESTED_CONSISTENCY=auto`, and the independent check,
the random programs and the benchmarks name `auto` where they had it before.
