# Devito on four machines

**The question for real machines.** Does `examples/devito/fwi.py` gain from four machines over one, with Devito's own schedules and with dynamic ones, and where does the rest of its time go?

Three sets of four virtual machines were used, with 4 cores each, 1 to 2 ms apart. Machines of one set differ by up to 1.7 times natively, and each figure is one run. The last row is from a set with a faster network, so it does not show what its change gains by itself.

| Version | Cells | A native forward step | On four machines |
|---|---|---|---|
| Snapshots, injection and recording in every step, tqdm's thread | 21 million | about 25 ms | no shot ended in 100 s, where a native one takes 8 |
| Without that thread | the same | the same | 59 to 110 ms, of which the sparse regions took 32 to 37 |
| Fourier coefficients for snapshots, and recording in every fourth step; all schedules `dynamic` | 105 million | 85 to 141 ms | 221 ms |
| The same with all schedules `static` | the same | the same | 104 ms |
| And no nested regions, and the source in every fourth step | the same | 66 to 118 ms | 43 ms; the whole run 89 s, against 117 to 194 |

The slowest machine's quarter of a step takes 30 ms, so 43 is 70% of the limit. Starting, compiling and writing the model take about 17 s, on one machine.

**Schedules.** Devito gives light loops `schedule(static,1)`, which GCC compiles inline, so the runtime cannot change it. No variable of Devito's does either. The wrapper can, by defining `schedule` as a macro in a file with Devito's banner.
The first guess was `dynamic`, Devito's own choice for heavy loops, which begins in contiguous blocks here. That job waited for 11,600 round trips in its stencils, probably because faster machines stole blocks and had to fetch six arrays for each. `static` halves the step.
Devito's own mixture was not timed on real machines.

**Nested regions.** The job had compiled other kernels than the native run. Devito divides `sysconf`'s 16 processors by the 4 cores of `/proc/cpuinfo`, finds four threads to a core, and nests a region in every block. The interpreter's own `sysconf` now counts one machine if `DEVITO_LANGUAGE` is set. Doing that in every Python job kept a program that sizes its team by `os.cpu_count()` on one machine of 16: 40 s, where it takes 9.5.

**tqdm's thread.** Any thread of the program's ends both the elision of `main`'s locks and the posting of updates on barriers. The first cost 13 s, and the second probably the 26 s at one lock. Neither is mended: the thread could wake at any time, so it would have to ask `main` first.
The example turns the thread off.

**Shots in a `ThreadPoolExecutor`,** with serial kernels, would need no barrier. But 16 threads did not finish one round in 70 s with `--trust all`, where four native ones take 3 s: each hand-over of the interpreter moved 294 KiB. Without that option the job turned strict at `multidict`.

**A false alarm.** Misfits differed from the native ones in the fourth digit. In a small copy of that run, native runs of 4 and of 16 threads differed too, and the job agreed with that of 16. The likely cause is a one-dimensional loop with a division, which `-ffast-math` rounds by where a thread's part begins.
The example now computes that profile in NumPy, and all runs agree.

**Not run.** Devito within 1.5 times native on 6 emulated nodes of 4 workers, since no quiet computer of that size was free.
