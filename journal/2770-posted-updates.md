# Posted updates

## The problem

A reduction took 88 round trips on 16 nodes, and 46 of the 51 in a step of `solver`. A stack by `omp atomic` took thousands of times its native time. A counter under `critical` published all that its thread had written.
In all three the thread learns nothing, and yet took a turn at a lock. [The last shortcut](740-openmp-without-guesses.md) ran a thread's code in another process, and could not tell when somebody waited for it.

## How an update is found

| Option | Verdict |
|---|---|
| A plugin of GCC's | Exact, but needs headers that most machines lack |
| Prove it in the GIMPLE dump, and match lines to the assembly | A macro or a reduction gives many statements one place, and later passes may still change them |
| Have the load give the identity, and post what the code then stores | No analysis of operands. But it loses the double in `float += double`, both factors of a fused add, and the sign of zero when rounding down |
| **Follow the registers in the RTL of `-dP`** | Chosen. It is the code that runs, in every language |

The proof is about straight code: a store is one operation on a load of the same address, and nothing else depends on that load. A loop of compare-and-swap may always succeed at once, so only that path matters.
The first version missed 5 of 29 sites at `-O2`. GCC puts two scalar results into one vector store, pops registers between an addition and its store, and forms an address before the load that it belongs to. It now misses `x *= 2`, which is compiled to `x + x`.

A section may load only what no other section can change. **A wrong first guess** was that any pointer would do, since additive sections change none. But a section that is not additive may swap a buffer, and an addition that was posted seconds ago would then land in the old one.
So a `critical` may load only its own frame and those variables of its region that the region never assigns.

## How its own thread sees it

The page is withheld. To apply the log at each touch would have been simple, and useless: `migrate`'s counter shares a page with the globals that its inner loop reads.

| Option | Verdict |
|---|---|
| Step through each access, as for held-back bytes | 5 µs for each of 55,000 loads in a task of 20 ms |
| Give the variable a page of its own | Only for globals of the same file |
| An ordinary private copy, with the twin patched too | Every comparison would have to know of posted words |
| **A read-only page with the log on top** | Chosen. It can be dropped at any moment, so checkpoints and crowding need no rule. A store applies the log first |

## How it reaches the barrier

| Option | Verdict |
|---|---|
| In the arrival | The mesh, the registry's log, seats, new epochs and checkpoints would each have to carry it. And a team's first regions have no mesh |
| By mail to the leader | A checkpoint has no mail in it, so each needs an answer: half a trip more, and a second way to find who has sent some |
| **In shared memory, which the arrival publishes** | Chosen. It is right under every fault for the reasons that any write is, and subscriptions push it |

A member that waits with a log may be what another is polling for. Having the poller fetch the log failed on paper: nothing tells it that the member's earlier writes have been published. So the member takes its arrival back, which the registry could already do for signals' handlers.

Applying a log publishes all its thread's writes, which is what the counter was to be spared. So the bound is long, 5 s. To keep polling quick, a thread that is found loading one word atomically lists it, and that word is no longer posted.

## What one update costs

Processor time of `migrate --stack 1 --work 100 -O3 -march=native` for each update, on a loaded machine. It is 13 ns natively.

| | Exact | `-ffast-math` |
|---|---|---|
| Through the thunk that saves all vector registers | 87 ns | 217 ns, since SSE followed AVX-512 at every call |
| Twenty instructions on general registers, and a list of 1,024 | 27 ns | 22 ns |

## What a review found

The quick list took a handler's update for one of the section that the handler had interrupted, so the handler's next load missed it. Each place now says whether it is in a section.
And a posted addition raises no exception. Carrying the flags back would cost a message, so a program that imports `fetestexcept` or its like posts nothing.

## Round trips

With its region, on 16 nodes, by `lockclock_hops`. Each is the same on 4.

| | Before | After |
|---|---|---|
| A reduction of one `long`, or one `double` | 76; 88 | 1 |
| Of several variables | 17 | 1 |
| Of 4 MB | 76 | 2, and 7 in a round that subscribes again |
| `atomic` counter; `critical` counter | 75; 13 | 1 |

## Whole programs

Single runs under `restart`, at a load of 200 on 32 cores, so the times are rough. The native run went on beside each, at the workers' priority. Every digest was the native one.

| `migrate --stack 1 --work 100 --frequencies 4096`, six nodes of four | Time, times native | Processor time | MB |
|---|---|---|---|
| Exact | 2.0 | 2.8 | 795 |
| `-ffast-math` | 1.3 | 1.6 | 407 |

A step of `solver` takes about 8 round trips on 8 nodes, where it took 53, and about 6 without its energy. `migrate --stack 0` on 8 nodes sends 463 MB, where it sent 2,500. It sends no less without its counter.

## What is left

An image that is added under `critical` still tours the threads. Its addends lie in the heap, so only a check at run time could show that no other thread's section changes them.
