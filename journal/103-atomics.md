# Atomic instructions

An atomic instruction used to work on its worker's own copy of the page. A count came out low, a `shared_ptr` was freed twice or
never, and the job ended with status 0. The launcher warned of such instructions, but every C++ and Rust program has some.

All figures are from one machine of 32 cores, posing as four, while other work kept its load between 20 and 55. Each is of one run of
`benchmarks/atomics.c` unless it says otherwise, so only the large ratios mean much. All but the queue's predate the shared image.

## Finding them

Compilers inline atomics, so they have to be found in the code. Only the functions in the unwind tables are decoded, since
hand-written code keeps constants between its functions. Nothing is done before the first `pthread_create`, so a program without
threads pays nothing. Decoding libstdc++ made that first call and its join take 13 to 15 ms instead of 4 to 5, so `main` leaves its findings in the heap
for the others. A later create and join took 4.2 to 4.4 ms instead of 3.6 to 3.7 with libstdc++, and the same as before without it (three runs each).

The trap is `hlt`, and not `int3`. Its signal is `SIGSEGV`, which the runtime owns already and which no thread can block.
The handler does not step through the instruction, which would take a second trap. It runs the same operation on the saved
registers. `instructions.c` compares every form with a native run, flags included.

## Private memory

A trap costs 4.0 µs, where the instruction costs 0.002. With a trampoline it is 0.011 to 0.013.

The common forms are four bytes long or fewer, and a jump takes five. Moving the next instruction out of the way is safe only
if nothing branches to it, and jump tables and landing pads hide that. Instruction punning needs no such knowledge. It does fix where
the trampoline lies, and may find no room there; the trap then stays.

This matters less than it sounds. Nearly all of a threads program's memory is shared, and an atomic on a heap block that only one
thread uses still pays in full. Sparing it would need the page logic to say that a word is one worker's alone. That was not tried.

## One publication is not enough

A publication before the instruction lets whoever sees the new value see what came before, or `shared_ptr` would destroy an object
whose last writes are still on their way. One after it is needed too, because the new value is otherwise known only to the next
holder of the word's lock, and libraries read such words with plain loads.

## Keeping the lock

**After a failed compare-and-swap.** With N threads, each success made the others fail again. Keeping the lock for the second attempt:

| Threads | Given up at once | Kept |
|---|---|---|
| 4 | 2.2 ms for one addition in each thread | 1.1 |
| 16 | 25.9 | 4.0 |
| 32 | 31.0 | 9.9 |

**After a spin lock is taken.** I first took "a release store counts as plain" to mean only that it may be late. It can also be early:
a publication is not atomic, so the store that frees a spin lock can arrive before the data. Six threads that made 6,000 such sections
between them lost an increment in two runs of three. With the section kept under the word's lock, none was lost in seven runs.

**After a slot is claimed.** Rust's `sync_channel` claims a slot by compare-and-swap, fills it, and marks it with a release store. With
messages of 12 KB, one in 8,000 arrived with a stale page. The receiver swaps another word than the sender, so the lock that is kept is one for
the 64 KB around the word. The first version still failed once in 12,000: Rust installs a handler for `SIGSEGV`, our handler then
returned through libc, and that counted as a system call which ends the keeping. The price is high: such a message took about 12 ms instead of 4 to 6.
Since that repair only 4,000 such messages have been checked, which is too few to prove it. Six more runs of 2,000 did not finish in 40 to 100 s,
at loads of 50 to 115; the one that showed its progress took from 10 to 120 ms a message.

The last two are guesses from the instruction and its values, and they cover two idioms, not release stores as such. The general cure
is that no byte leaves a node ahead of its writer's earlier ones, which would make every fetch of an owned page a publication.
