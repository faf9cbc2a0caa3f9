# Which helps for atomics stay

Each was switched off alone, in one build of `8e03260`. The machine's 32 cores were shared, at a load of 50 to 90, so the counts say more than the times.

The program is `examples/devito/shot.py` with eight sources, 64³ cells and 40 steps, on `--nodes 4 --link 2ms` in the default mode. The variants took turns, five times.

| | The kernel, in seconds | Median | Sections | MB sent |
|---|---|---|---|---|
| All on | 7.40, 6.12, 5.94, 4.08, 7.17 | 6.12 | 223 to 224 | 28 to 29 |
| No [runs](109-runs-of-atomics.md) | 19.98, 19.09, 16.69, 16.58, 16.50 | 16.69 | 2,576 to 2,588 | 31 to 34 |
| [Short loops](101-dynamic-loops.md) always dealt | 20.07, 18.64, 10.29, 16.14, 22.95 | 18.64 | 1,588 to 1,589 | 147 to 160 |

Both stay.

## Keeping the lock after a failed swap

That program does not notice it: 4.70 to 6.06 s with, and 3.52 to 4.97 s without, with the same sections. Its sources never meet at one word. But every floating-point reduction that is
not [left to the leader](217-reductions-without-a-lock.md) does. A loop of regions with one such sum, on 4 nodes of 4 that are 2 ms apart:

| | Milliseconds for each region | Sections in 40 regions |
|---|---|---|
| Kept | 40, 47, 58, 48, 53 | 641 |
| Given up | 318, 359, 313, 383, 402 | 4,573 to 4,926 |

It stays. So does keeping the lock once a spin lock is taken, without which [updates are lost](103-atomics.md#keeping-the-lock).

## Trampolines are gone

They cut an atomic instruction on private memory from 4 µs to 0.012. With them off, we counted such traps in Deepwave, simwave, seismic_cpml, seismic-rtm, a migration code and that Devito program.
No worker of any had as many as 64. Nearly all memory is shared, so there was little for them to find. `879811d` still has them.

What is lost: a thread that counts with an atomic on its own stack, or copies a `std::locale` in an inner loop, pays 4 µs each time.
