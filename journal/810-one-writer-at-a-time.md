# One writer at a time

## The problem

[742](742-ordered-stores.md) left two wrong answers of race-free programs. A release store was seen ahead of its data by a load that does not poll, and two atomic stores to one word were mixed byte by byte.

The first has one cure. Such a program gives no sign, so stores are now ordered wherever the consistency is `release`.

For the second, [702](702-what-is-left-of-memory.md) showed that no rule on diffs can tell a torn word from two neighbours. But that holds only for diffs that are concurrent.

## The options

| | Why not, or why |
|---|---|
| Take the whole word where two diffs share a byte | It misses stores that change different bytes, and takes a narrow atomic's neighbours with it |
| Stop where two diffs share a word | It strikes every array of `int` that threads fill in turn |
| Step each store to a page that another thread writes | It needs the same knowledge of who writes what, costs ten microseconds a store, and the first writer's widths are still unknown |
| Run the later writer again | Its private memory cannot be put back |
| **Let a page have one writer at a time** | Each store is made on top of all earlier ones, so widths do not matter |

Ordered stores already fault at the first store to each page. The thread now asks an arbiter for the page there, with more pages ahead if it is sweeping, and cedes them all when it next shows its stores.
An atomic instruction that was never found, as in generated code, thereby becomes atomic too.

## Why nobody waits for ever

- A thread that has pages never waits for one. It is refused, shows its stores, and asks again.
- One that runs the program is interrupted, and gives way once it has had twice as long as its last showing took.
- One that is about to sleep in a call, a system call or an RPC, or to stand still for a checkpoint or the end, cedes first. What the runtime stores from then on is exempt, and is merged by bytes.

Three livelocks were found on the way.

| | Cure |
|---|---|
| A store across two pages could get each in turn | It asks for both together |
| A fast timer's handler that needs another page cedes the one that its thread has just got | Handlers' stores are exempt |
| The runtime's own `sigpending` and `clock_gettime` were system calls before which it showed its stores and ceded | Those that cannot wait do neither |

## What it costs

At first every thread stood still for each showing, so a barrier of N threads cost N² interrupts. Now a showing names its pages, and a node holds only the workers that it has granted one of those.
These are single runs on posed nodes, at a load of 60 to 120 on 32 cores.

| | Unordered | Ordered |
|---|---|---|
| `quake 512` under `restart`, 32 threads on 5 nodes, all standing still | 5.4 s | 86 s |
| The same, with only readers standing still | 7.3 s | 27 s |
| Rust's `Mutex` in `standard_threads.rs` | 5.7 s | 6.8 s |
| Its channels | 28 s | 36 s |
| `sort --parallel=4` of 270,000 lines | 9 s | 69 to 77 s |
| A spin lock that a plain store gives back, in `c11.c` | 26 s | 53 s |

A long section is now passed on in parts, so scratch memory that it fills and frees is sent: `cliffs freed_scratch` sent 680 MB where it sent under 20. Threads that write to one page all the time run one after another.
The arbiter is one node, and each showing still takes two exchanges with every machine, so the default does not suit a large job. `--consistency auto` and `LOCKCLOCK_STORES=unordered` avoid all of it.

## What is left

- With `continue`, stores are never ordered. Under `auto` they are only if the program polls.
- A store of a signal's handler can still be mixed with another thread's racing store.
- An atomic instruction in generated code is no fence.
- The simulator has no ordered workers, so the arbiter's recovery in a new epoch has met only real jobs.
