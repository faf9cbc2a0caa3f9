# Atomics as calls

Entry [1172](1172-release-stores-under-auto.md) showed that nothing in a plain binary tells a release store from any other. `lockclock cc` now makes each atomic access a call of libatomic's.
This entry is about serving those calls with stores unordered. Seven known bugs and one new one were the evidence: flags seen before their data, torn words, a lost store of the value that was there,
and plain stores that outlived their dead holders.

## Who pays: the load or the store?

| Option | Result |
|---|---|
| A load acquires: it takes the word's lock, or at least asks its node for news | Not built. A question to the node alone takes microseconds (the 6.5 µs below), and programs load flags and counts in inner loops |
| A store takes the path of a trapped read-modify-write, and a load is a plain one | Chosen. That path already publishes a change while all others stand still, so a plain load is sequentially consistent |

So a relaxed store costs as much as any update. Each figure is the best of five loops of a second thread, on three nodes, at a load of about 100 on 32 cores.

| Operation | In a job | The same binary natively |
|---|---|---|
| Load of a shared word | 2.6 ns | 1.9 ns |
| Use of a local static | 3.5 ns | 3.3 ns |
| Store to a thread-local word; addition to one; to one on the stack | 22; 41; 57 ns | 7 ns |
| Compare-and-swap that fails | 72 ns | 7 ns |
| Exchange that changes nothing | 6.5 µs | 7 ns |
| Addition to a shared word | 3.0 ms | 7 ns |

That was with `-fno-inline-atomics`. Through the stubs that the wrapper makes now, a load took 11 ns and a static 9. The addition to a shared word took 0.2 ms in that run, by the same path, so the machine's load decides it.

## What needs no lock

A trapped try of a spin lock interrupts every worker and queues for the word's lock, ahead of the owner's release. A compare-and-swap that finds another value is only a load, in C11. An update that changes nothing must still
release, since weak fences are not seen: it publishes, and loads again. Whoever changes the word next is shown that publication. That is also what mends the store of the value that is there.

## A rank's second threads

They do not stand still, so a plain load could see one of two changes early, or a page while its node merges bytes into it. Their loads are made as under a seqlock, whose counter is the number of the latest interrupt.
After 16 failures the load takes the lock.

The first version gave up its stale pages by an ordinary call. That waited behind the first thread's barrier, and an existing test hung once it was built with the wrapper. It now adjourns that wait, as the stand-in does.

## Volatile stores in sections

The wrapper makes volatile accesses atomic. But an atomic's change is saved at once, and programs keep volatile data under mutexes, which must vanish with a dead holder. So such a store has an order of its own.
In a section that can be discarded it is a plain store, which is then held back, so that whoever polls for it waits for the unlock.

Programs also note their progress in volatile words. An OpenMP loop with 400,000 such stores took under a second in 0.3.1, and had not ended after 20 s when marked. So they may be part of a run, which shows them together with
all that was written between. The loop then took 11 s, at a load of 200. A threads program has no runs, and pays in full.

## What was deleted

| Guess | Why it can go |
|---|---|
| A word's lock is kept for 4 ms after a spin lock or a queue's slot is taken | The store that follows is a call, or the job is strict |
| A store just before a fence is sequentially consistent | Likewise. It let plain stores outlive their dead holders |
| `LOCKCLOCK_FLUSH=first` | `--strict` makes a loop that polls with `flush` right, wherever its writer flushes |

A marked job still stops at such a loop, unless the loop makes an atomic load. Its writer may store the flag before it flushes, and a loan of the flag's page can then overtake the data.
Holding all workers during each flush would narrow that window, and not close it.

The test for that loop compares registers from one fence to the next. The first wrapper called GCC's fences through a thunk, which hid the loop's registers, so the thunk's frame was compared too. Those fences are now left as instructions.

A run of updates used to need floating-point arithmetic before the instruction, since nothing else hinted that it was relaxed. A call says so, and any relaxed store or update may now be part of one.

## Static guards

The plan was to make the inline load of a guard safe. There was nothing to do: the byte that it tests has only ever been set before the first thread. With `-fno-inline-atomics`, which the first wrapper used, GCC drops that load altogether, and calls
`__cxa_guard_acquire` at each use. So the marks that a worker has seen got a table that needs no lock.

## Can the litmus tests fail?

Each was run alone for 40 rounds outside sections, from a plain build with `--trust all --consistency auto`. Sequentially consistent stores are trapped even so, so store buffering and IRIW were made relaxed.

| Forbidden rounds | One worker to a node | Two |
|---|---|---|
| Message passing | 11 | 24 |
| Double-checked locking | hangs | hangs |
| The flag of an initialiser | 15 | 20 |
| A spin lock | 0 | 1 |
| A seqlock | 2 | 4 |
| Store buffering | 20 | 1 |
| IRIW | 0 | 2 |
| Racing stores | 8 | 15 |
| A store of the same value | 1 | 0 |

So the four rounds of an ordinary run catch only gross faults. The spin lock, IRIW and the last need a long one.

One long run had 40 rounds of each test, inside sections and outside, in 22 modes with three placements each. None of its 47,520 rounds had a forbidden outcome.
