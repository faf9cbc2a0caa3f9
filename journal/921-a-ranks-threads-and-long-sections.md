# A rank's threads, and long inner sections

## Long inner sections

[Entry 822](822-stores-over-held-back-bytes.md) stopped watching an inner section after 2,048 instructions, since a loop that merely reads would look hung. Now the page then becomes a copy that is guarded against stores.
Loads are free, and every store is seen. A loop that stores to such a page pays tens of microseconds each time (36 on a loaded machine), and the job names it after 500,000.

To end the job at such a worker's death instead would cost nothing until then. But its locks are granted again before the registry has judged the death, so the half section would be seen first.

On a thread's own stack the old limit stays, since at `-O0` every loop stores there.

## Updates that no instruction can make

`GOMP_atomic_start` names no address, and also guards the merging of private reductions. A lock of the job's at each call would slow every rank that uses OpenMP, and to stop the job at a write to a region would strike
ranks that reduce into their own part of one. So `atomics/foresight.rs` follows the few instructions after the call, with the registers that a call keeps, and the job's lock is added only if they use a region.

A team that runs within its leader's section takes that lock as a guest. With `continue` or `--data` it cannot, so after a second it goes on without, as a part of that section.
An update is therefore still unprotected there if another thread of its rank holds an unrelated lock for that long.

## A try under `continue`

[It still waits](821-a-try-out-of-turn.md) for another thread's section. We looked at letting it in, and putting off whichever unlock comes first until the other section is whole too. But the thread that has tried
may then wait for something that follows the other's unlock. That program works today, and would hang.
