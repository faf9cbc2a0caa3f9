# 1442. Every stack is shared

A stack was shared only with its thread's descendants, from that thread's first `pthread_create`. FFTW's pool, Rust's `sync_channel(0)` and `std::stop_callback` hand pointers into a stack to other threads, and stopped the job.

| Option | Why not, or why |
|---|---|
| Share each stack from the start | Every call stores to it. So each critical section would copy, compare and send a page of frames, and a strict job would show that page at every call |
| Keep it private, and have other threads borrow copies and send diffs to its process | The owner pays nothing, ever. But a flag there would publish nothing, and a section's stores to it could not be discarded |
| Signal the owner, and have it share its stack | It may be in a system call that a signal would cut short, in an RPC, or in a wait that cannot be adjourned |
| **The owner's deputy takes the pages away and hands their bytes over** | It works whatever the owner is doing. The owner finds out by a fault, where it can make calls anyway |

Only the last was built. `services/stacks.rs` has the argument. One list under one lock replaces the lists of ancestors that each thread was given, and their limit of 20.

**What the owner must still do itself.** A deputy cannot publish for it. So it shares its stack before an atomic access there, and before a publication within a section that may be discarded. In a strict job the first user waits for its next showing instead,
since any store may be a flag. A thread whose addresses were an earlier shared stack's shares at once, because others would read the old pages without a fault.

**Cost.** Nothing for a stack that nobody else touches. A thread that creates one takes the list's lock once. To take a stack costs three acquires, an RPC and a publication, and each later user pays one acquire.
A thread with an atomic or an escaping `volatile` on its own stack now pays for those as for any shared word.

| `tests/tests/budgets.rs`, `restart` | Messages before | After | Publications before | After |
|---|---|---|---|---|
| `survey` | 22,000 | 22,249 | 4,300 | 4,220 |
| `gradient` | 11,000 | 10,430 | 200 | 184 |
| `solver` | 28,000 | 26,438 | 5,800 | 5,444 |
| `model` | 2,400 | 2,356 | 90 | 87 |

"Before" is the budget, which is the largest of several runs, rounded up. "After" is one run.

**`main`'s stack** had 16 GB of addresses, and a larger frame landed in a thread's. It has 1 TB now, and a stack pointer that has left its arena is called an overflow.

**What went wrong.** `mincore` through libc is trapped, and the trap opens the first page of its argument for writing. That page had just been taken away, under the lock that its fault needs.

**Read-write locks crawled.** Under `continue`, one atomic or `volatile` store within a section is a publication, so it shares its thread's stack for good. A read-write lock is made of nested locks, and its own frames
were then watched one instruction at a time. The sharing stays: whoever is told of a local variable by that store must wait for the section's bytes, and only the owner can hold them back.
Instead the lock's inner sections run on the private stack, as those of atomics do. A writer first tries each seat there, and waits for an occupied one on its own stack, since handlers must run meanwhile.

| 3 nodes, on a loaded machine | Protection changes before | After | Seconds before | After | Seconds with no stack shared |
|---|---|---|---|---|---|
| `others_stacks.c rwlock` | 721,243 when it was stopped | 4,482 | over 25 | 0.4 to 1.7 | 0.4 |
| Four threads that poll such locks and store under mutexes | 809,169 | 59,996 | 39 | 4.6 | 3 |

Each section of such a thread still saves its frames, about 1 KB for each use of the lock, and the program's own nested sections are still watched.
