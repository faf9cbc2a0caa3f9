# Posted updates

## The problem

Each thread of a reduction took a lock in turn: 429 ms for a region whose barrier took 3, with 16 threads 2 ms apart. A migration with `omp atomic` in its inner loop never ended.
The last shortcut ([740](740-openmp-without-guesses.md)) ran members' code in the leader, and could not tell who was waiting for an update. This one moves only numbers, and a poller fetches what it waits for.

## Proving a result unused

| Option | Why, or why not |
|---|---|
| A GCC plugin | Exact, but needs headers that most machines lack |
| Liveness in the machine code | It must guess which registers a call or a return reads |
| Tie the dump's statements to instructions by their numbers | The peephole pass makes the compare-and-swap anew, with another number and no source line |
| **Prove it in the dump for all of a function's loops of one width** | Nothing need be tied. The price is that one `capture` or `atomic read` spoils its function |

The operand need not be found at all. A loop of compare-and-swap is right for any first guess, so its load gives the identity, and the value that it then offers is the operand.

Several variables are merged by plain code, which `-O2` vectorises. It is followed symbolically, and only if it is wholly understood are the same updates offered to the runtime.

We had believed that gfortran shows no `flush release`. Its RTL does, as C's does. Such fences are now calls, so posted updates need no order among themselves.

## Carrying them

| Option | Why, or why not |
|---|---|
| In the arrival's messages | The mesh, the seat, the registry, adjournments and checkpoints would each have to keep it exactly once |
| **In slots of ordinary memory, on a page for each node** | They travel as halos do, and nothing below knows of them |
| The leader merges all | Right for a few words. For Devito's receivers it would fetch the whole wavefield, so large parcels are shared out by blocks |
| A member that waits gives up after a time, for pollers' sake | Long waits are normal, and each would close the mesh. Instead a thread that uses an atomic within a deposit's extent recalls it |

A thread must see its own update. Applying it in place as well would leave no base for the merge, so its page is hidden. A reduction needs not even that, since the wrapper sees that the barrier comes first.

## Figures

All are single runs on 32 cores at a load of 70 to 100, so the link is made slow where it is hops that count. Milliseconds for a pass, with `--link 20ms`:

| | 4 nodes of 4 | 16 nodes of 2 |
|---|---|---|
| A region with no reduction | 33.4 | 27.1 |
| With a sum | 28.8 | 25.5 |
| With a global's `max` | 28.4 | 25.6 |
| With two variables | 29.6 | 25.9 |
| A barrier within a region | 14.0 | 13.5 |
| A `for` with a sum, in passes 41 to 80 | 33.9 | 119.6 |

The last is of a crowded machine, and of slots that have yet to settle. Another run of 240 such passes on 16 nodes took 522 round trips, where one hop each way would be 240.

| One addition in an inner loop | Processor time |
|---|---|
| Natively | 8.4 to 9.5 ns |
| Through `runtime::privately`, estimated from `migrate` | about 80 ns |
| With flags in place of thread-local data | 34 ns |
| By a routine that saves no vector registers | 25 ns |

| With 16 threads on 4 nodes | Natively | In a job |
|---|---|---|
| `migrate --stack 1 --work 100 --frequencies 1024`, `--link 2ms,200M`, `restart` | 6.9 s | 13.5 s |
| The same with 512, where the count of progress is an ordinary section (`stop`) | 3.1 s | over 40 s |
| `migrate --stack 3 --frequencies 64`, whose array still takes the lock | 2.1 s | 3.1 s |
| The adjoint of devinstanley/kirchhoff-migration, `--link 100us,1200M` | 1.1 to 1.3 s | 2.2 to 3.0 s |
| A step of Devito's adjoint, 200³ cells and 12,100 receivers, the same link, before tokens | 131 to 152 ms | 239 to 272 ms, and 590 in the first call |

A step of `solver --planes 202 --side 32`, on 4 nodes of 4 with `--link 20ms` and `restart`, took 220 ms, and 215 on 0.3.0. So this only wins that speed back.

## What went wrong first

- **That Kirchhoff code took 32 s.** Its updates were flushed by time every 150 ms. A wait that doubles gave 12.6 s. The rest was five local statics in its wavelet, each an atomic load and a call for every sample.
  The runtime now sets a guard's byte once all have dropped their stale pages, so the load stays plain: 2.7 to 3.2 s.
- **Mergers use plain stores, and a signal's handler on a member at the barrier may update the same word.** A large merge therefore takes one meeting more, and all handlers wait meanwhile.
- **A maximum ignored NaN,** where the program's own instruction passes it on. It now does as that does.
- **A planted bug could not be caught:** that successive meetings share a slot. A meeting with parcels is always followed by a second, so only a torn stamp could show it. The two slots stay, and the bug went.

## What is left

- A flush goes word by word, so a large image with an ordinary `critical` or a `printf` for each shot is still slow. It should send whole pages' updates to their homes.
- Arrays are merged under the lock.
- The leader merges atomically once another member has been offered a signal. A first offer [waits for the merge](1500-suspects-and-changed-tests.md).
- The simulator runs the ledger, the exchange, cancellation and hidden pages. Recalls by RPC are tested only on real processes.

## Debts, which went again

`451a445f` kept updates posted across a `critical` that only counts, so that `migrate --stack 1` did not apply its image word by word for each frequency. An ordinary section of that lock called such debts in.
It gave a wrong answer ([1490](1490-the-check-of-tags-and-tokens.md)): a flush goes by address, so a flag that was posted after the section overtook data from before it, and the reader's own section only counted, and called nothing in.
The commit "Apply posted updates before every critical section" takes it out. To bring it back, a thread that may have acquired by an atomic since its last counting section must take the ordinary way at its next.
