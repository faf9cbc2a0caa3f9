# Threads that need not wait

We wrote some sixty small race-free programs in C and C++, on synchronisation and memory management. Each ran natively, and on four nodes: as it is,
with two workers to a node, with `--run-ahead` and with `--on-failure continue`. Three ordinary things gave wrong answers with status 0.
`tests/programs/threads/atomics/quick_paths.cpp` has them.

## The last owner, and the future that is ready

libstdc++ loads both counts of a `shared_ptr` as one word. If no other reference is left, it destroys the object with no read-modify-write.
A `future` likewise loads its state, and gives its result at once if that is ready. Both loads are plain moves, and so ordered nothing. A thread
could see the new word beside old pages.

In the test, the destructor found cells unfilled in 8 jobs of 8, and the thread that waited for futures in 4 of 8. A thread pool of
`packaged_task`s crashed in 3 runs of 4, with "pure virtual method called" or a segmentation fault.

[ATOMICS.md](../docs/reference/ATOMICS.md) did warn of "any library whose quick path is one acquire load", and also said that `shared_ptr` and `promise` work. Nobody had
put the two together. The earlier tests missed it because their threads arrive together, or the reader comes first. It then takes the slow path, which has an atomic
instruction. Only a reader that comes late, and has computed meanwhile without a system call, takes the quick one.

A fence after each page fault would not cure it, since a page of the node's image can be renewed while a thread has it mapped. So the two tests
that follow the loads now trap: a comparison with `0x100000001`, and a mask of `0x7fffffff`. If the quick path is taken, the thread is shown what has been published.

Our first patterns also asked for the instructions around these, and missed the future's test at both `-O0` and `-O2`. The present ones are loose, and
the values decide instead: an instruction that meets values which the real test never could loses its trap. The mask is common in hashes, so it is looked for only in files that wait for futures.

The test program gives the native answers at `-O0`, `-O1`, `-O2`, `-O3` and `-Os` of g++ 12, and the pool finished 4 runs of 4. No other compiler was tried. This is a cure
for two idioms, and not for acquire loads as such. Its price is a trap at each release of a `shared_ptr`, and a question to the node at the last one, which used to be free.
Four threads that only make and drop such pointers, and never copy one, took 0.06 to 0.21 µs for each before, and 8 to 19 µs now (two runs of the `quick` build each, at a load of 65).
One copy costs far more than that.

## `condition_variable_any`

It waits and signals under a mutex of its own. The program's mutex so never met a condition variable, and under `auto` never published.
A queue of vectors, each filled before the lock was taken, gave stale cells in 9 jobs of 16. No test had used the class.

It is recognised by its layout, a condition variable and then a pointer to the mutex that is held. The mutex that was unlocked last is then the program's, and publishes from there on.

## What is left

[LIMITS.md](../crates/preload/README.md#programs) now lists the other differences: a `stop_callback` on a thread's stack, the handlers that libstdc++ keeps for a process, `setrlimit` of
`main`'s stack, robust mutexes, and a mutex that another thread unlocks.

One more wrong answer is within the contract, and is easy to write. `counts[std::move(word)]++`, under a mutex with no condition variable, hands over bytes that were
written outside the lock. One job of four counted 198 different words where there were 50. It needs `--consistency release`, and nothing says so while it runs.
