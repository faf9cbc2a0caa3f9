# The aims of 0.4, met and missed

An aim that was not measured counts as missed. Figures are from the entry that is named, and those before 1600 were not taken again on the release.

| Aim | Result | Figure | Entry |
|---|---|---|---|
| **Marked code** | | | |
| Atomics are right in every mode; litmus tests; an unmarked object is noticed | met | but `ld -r` can hide handwritten assembly | 1301, 1390 |
| Marked builds are within 3% natively | missed for one | 0.3%, but 7% for `migrate --stack 1` | 1300 |
| `survey` and `gradient` within 1.5 times native; a public code with FFTW is not strict | met | 1.18 and 1.09 | 1381 |
| **Bugs** | | | |
| No rank 1 and no lost data; outages in the simulator | met | one stop that is ranked 2 could be read as 1 | 1330 |
| No wrong answer; no rank 2 | missed | five; four | |
| **Tags** | | | |
| No stale chain; locks do not wait for each other; 50,000 seeds | met | | 1400 |
| `survey` within 10% of 0.3.0 | met | 3.26 s against 3.61 | 1649 |
| Overlapping shots, and ten passes, within 30% | missed | 1.9 and 1.7 times the round trips | 1401 |
| Private mutexes; 500 waiters; scattered writes under 2.5 KB | met | 1.3 KB | 1401 |
| Packed records under 2 KB | missed | 3.9 KB | 1531 |
| `survey` under `continue`; flat memory for 20 minutes; 2,000 random programs; barriers without rounds | missed | not shown | 1412 |
| **Atomics** | | | |
| A scalar reduction within 1.3 times | met | at a round trip of 20 ms | 1430 |
| `solver` faster than 0.3.0 | missed | 6% slower | 1649 |
| An uncontended atomic in 25 ns | missed | 43 to 99, under load | 1420 |
| Devito's adjoint, and the Kirchhoff code, within twice native | met; missed | about 1.8; 2.0 to 2.3 | 1430 |
| `migrate --stack 1` and `3`; SPECFEM3D; plain builds within twice; libgomp's tests | missed | not shown | 1430, 1443 |
| **Imaging** | | | |
| Emulated `migrate` within 1.25 times; unequal machines | met | 0.68, 1.18 and 1.04 | 1510 |
| Emulated `gradient`; ttcr in 11 s | missed | 1.34 and 1.55; 46 s | 1510 |
| On 16 machines: `survey` 14, `gradient` 10, `migrate` 9, PyGRT 8, `shotwem` 5, Deepwave 5 | missed | 11.9, 7.9, 8.6, 5.0, 4.6, 4.5 | 1663 |
| On 64: `survey` 50, `gradient` 30 | missed | about 40; 17 | 1580 |
| **Saved sections** | | | |
| 2.7 packets; 6 wire bytes for each changed | met | 2.62, simulated; 5.1 | 1530, 1532 |
| A peak of 600,000; a p99 of 50 ms at 300,000 | missed | 279,000; seconds | 1532 |
| Twice the floor's processor time; twice Redis | missed | 5 times; 1.2 times | 1530 |
| A loss of power at 300,000; locks back in 250 ms | missed | nothing lost at 200,000; 115 ms only simulated | 1532, 1541 |
| A hot lock at 6,000, and 20,000 running ahead | missed | 2,300; 1,500 | 1653, 1532 |
| **Failures** | | | |
| The native answer after each kind of fault; 1,024 simulated machines lose a rack | met | | 1551, 1670 |
| 80% speed with replacements, and with a starved machine | missed | 65%; 27% | 1560, 1561 |
| A pause of 0.15 s for each GB | missed | 0.25 | 1523 |
| 256 emulated machines; packets within N log N; 62 GB loses a rack | missed | did not form; only for epochs; recovered, but no digest | 1550, 1551 |
| **Stencils** | | | |
| `wave` within 1.1 times MPI | met, barely | 1.08 and 1.10 | 1571 |
| Barrier, reduction and halo beside MPI; bulk at 2.7 GB/s | missed | 71 µs against 12; 260 against 13; 1.8 ms against 0.39; 1.4 | 1570, 1571 |
| `solver` within 1.1 times native | missed | 1.26 | 1571 |
| Devito within 1.5 times; first touch; a mutex in 2 µs; 70% of the limit on 16 | missed | not shown; `solver` has 30% | 1663 |
| **Libraries** | | | |
| The reported cases pass or stop clearly | met, but for one not run | 16 pass, and one stops | 1620 to 1623 |
| clang's builds are as fast as GCC's | missed | `solver` is 15 to 27% slower | 1630 |
| No wrong answer in the public OpenMP tests | met | six checks of chunk sizes or defaults fail, and nine tests time out | 1630 |
| The Devito inversion loses a machine, and gains from four | met, in one run | 89 s against 117 to 194, with tqdm's monitor off | 1613 |
| `--check` reports no false race, at twice the time at most | met | none in 145; 1.3 times | 1640 |
| It finds the races of two writes | missed | 56 of 80 | 1640 |
| **The release** | | | |
| Formats 11 and 13 open; four new programs; the table of versions; the independent check | met | | 1651, 1660, 1649, 1670 |
| The worst gap among the features is mended | missed | an array's reduction takes 13 ms | 1641 |
