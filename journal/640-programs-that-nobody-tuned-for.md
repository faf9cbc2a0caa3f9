# Programs that nobody tuned for

**The problem.** Every public program in [our tables](322-real-programs.md) has had some part of lockclock shaped for it. So those figures do not say what
a reader should expect of their own code. This entry has four programs that the project had never run, with their figures as they first came out.

**All that ended gave the native answer. Only one was ever faster than on a single machine,** by 1.4 times on 4 machines, and it lost that in another rental.

## The choice

The names and the rule were written down before any of them was fetched or read: four kinds of work, two of them seismic, and in each the best-known program
that we could name which has OpenMP, builds with GCC without MPI, and comes with an example. None had to be replaced.
The other way was to read candidates first and take those that looked suitable, which would have measured our eye and not the system.

The sources are unchanged, and are built with their own flags and `-g`. The inputs were sized to take 25 to 45 s on four cores.

| Program | Commit | What it computes | Input |
|---|---|---|---|
| axitra | `dffdef9` | synthetic seismograms, by discrete wavenumbers | the example of its moment version, with 1,156 stations for its 5 |
| XSBench | `ba08e52` | the look-ups of Monte Carlo neutron transport | its default model of 5.6 GB, with a million particles for its 500,000 |
| LULESH | `3e01c40` | a blast wave on an unstructured mesh | `-s 90 -i 130` |
| SPECFEM3D Cartesian | `7a1c7645` | seismic waves, by spectral elements | 1,000 steps of `homogeneous_halfspace`, with 20,736 elements. Only the solver is timed |

## The first figures

These are seconds from launch to exit, under `--on-failure restart` and no other option, with the `quick` build of `a22066f7`. They are of one rental of 20 virtual
machines with four cores, whose least round trip was 1 ms. Each job ran once. Each native figure is of four of those machines.

| Program | Native: median, and range | 4 machines | Speed-up | 16 machines | Speed-up |
|---|---|---|---|---|---|
| axitra | 36.3, 32 to 39 | 26.0 | 1.4 | 69.5 | 0.52 |
| XSBench | 46.4, 40 to 54 | stopped at 150 | under 0.31 | 127.0 | 0.37 |
| LULESH, 13 cycles | 3.8, 3.3 to 4.0 | 55.8 | 0.07 | stopped at 70, with 11 cycles printed | under 0.055 |
| SPECFEM3D | 45.2, 38 to 56 | stopped at 25, in its first step | under 0.002 | the same | under 0.002 |

Small runs on one machine had shown that the last two could not end within the rental. So LULESH was given a tenth of its cycles; all 130 took 34.4 s natively. SPECFEM3D was given 25 s, with `--profile` and
a report of every step. A native step of it takes 45 ms.

A second rental, with a least round trip of 2 ms, ran the same build on groups of 4 machines. It also ran two programs that [we had tried before](../docs/reference/OPENMP.md).

| Program | Native: median, and range | 4 machines | Speed-up |
|---|---|---|---|
| axitra | 47.1, 41 to 54 | 54.3; 52.4 with `--profile` | 0.87; 0.90 |
| XSBench | 52.0, 49 to 56 | stopped at 230, with `--profile` | under 0.23 |
| LULESH, 13 cycles | 5.0, 3.6 to 6.7 | stopped at 100, with `--profile` and 8 cycles printed | under 0.05 |
| fdelmodc: its benchmark's model on 4,801 by 3,201 cells, for 0.42 s | 35.2, 32 to 40 | 188.4 with `--profile` | 0.19 |
| Devito: `devito_steps.py 512x384x384 --steps 280`, with `--rerun-children` | 39.3, 34 to 45 | 63.2 | 0.62 |

That grid of fdelmodc's is finer than the one that we first laid out, with fewer steps, so that the job would end. That favours us.

## The first row of each profile

All are of 4 machines. SPECFEM3D's is of the first rental, and the others of the second.

| Program | Job | Row's wall time | Lost | Place | Waits for | What the program does there |
|---|---|---|---|---|---|---|
| axitra | 52.4 s | 29.3 s | 29.3 s | the lock at `reflect0.f90:86` | locks, 56% of the job | A `critical` in its inner loop notes the highest wavenumber so far. Each thread takes it about 1,900 times. |
| XSBench | 229 s | 225 s | 208 s | the region at `Simulation.c:145` | faults, 91% | Every thread reads at random in a table that `main` has filled. Each machine needs all 5.6 GB, and 14.3 GiB had moved when it was stopped. |
| LULESH | 100 s | 16.0 s | 15.8 s | the region at `lulesh.cc:2029` | barriers, 13% | One of many short loops over each material. A pass computes for 126 µs, and then waits for 14.3 ms. |
| SPECFEM3D | 25.0 s | 11.5 s | 11.1 s | the lock at `compute_forces_viscoelastic.F90:798` | locks, 44% | It adds each element's forces to the mesh with `omp atomic`, 7.8 million times in a step. The next two rows are the other two components. |
| fdelmodc | 188 s | 28.8 s | 24.5 s | up to the barrier at `acoustic4.c:93` | barriers, 9% | A pass computes for 2.6 ms, and then waits for 9.8. The rest is spread over its other barriers. |

So the four are slow for four different reasons. The documents already warn of a `critical` or an `atomic` in an inner loop, and of short regions. In each case the first row names the line at fault, and for
three the advice below the table fits. XSBench is told to let each thread write its own part of the table first, which cannot help when all of them read all of it.

## The answers

axitra's and fdelmodc's files were the native ones bit for bit. So were Devito's traces, LULESH's time steps and energies as it prints them, and XSBench's checksum. XSBench's full size has ended only on 16 machines.
SPECFEM3D's answer was checked on a mesh of 32 elements, in 50 steps on two emulated machines: the norm of its seismograms agreed to all eight digits that we printed.

Small inputs also ran on four emulated machines with a checkpoint every second, while a node was killed: `main`'s and another for axitra and LULESH, `main`'s for XSBench and Devito, and another for fdelmodc.
Each went back to a checkpoint, and gave the native answer. axitra's threads write records to one Fortran file meanwhile. axitra, LULESH and XSBench were right under `stop` and `--run-ahead` too.

One comparison differed, in a run of fdelmodc that was too short to record any sample. The program then takes the length of its output from a variable that it has not set. Four native runs gave three
different files, and the job's was one of those.

## The one bug

**`--profile` crashed Devito,** with "RefCell already borrowed". It would have crashed any program whose threads begin in a library that `main` has loaded with `dlopen`.

A thread learns of such a library by faulting when it jumps there, and takes a lock to read the job's list of loads. The profile unwinds the stack to find that lock's line. The unwinder came to the frame with the
jump's target, had no table for it, and read the code there to see whether it was a return from a signal. That faulted, and the handler began to read the same list again.
The tests of profiles and of loaded libraries had never been run together.

| Option | |
|---|---|
| Stop the unwinder at that frame | It reads the code before it calls us, so that is too late |
| Let the list be read twice at once | The second fault would load the library in the midst of the first's lock call |
| **Do not unwind while a fault on fetching an instruction is served** | The few calls that load a library have no line in the profile |

The test is `a_thread_that_jumps_into_a_library_that_it_has_not_loaded_can_be_profiled`.

## What it would take

Nothing was tuned for these four, and none of this is built.

- **SPECFEM3D** cannot be helped while each atomic is a trap: at 4 µs each, its traps alone are 31 s of processor time in a step. Floating-point additions would have to run in place, on each node's copy, and be
  summed at the barrier. Until then the job says nothing unless it has `--profile`, and looks hung. It should warn, as it does of a thread that spins.
- **XSBench** is bound by moving its table, which left at under 70 MB/s in all on 4 machines. Only a run of many minutes could earn that back.
- **axitra** is nearest to gaining. Its `critical` guards one word, which serves a cache that is compiled out.
- **LULESH** has regions that are shorter than a round trip, so no placement of pages can make it gain at this size.

## Wrong guesses

- **That a loop over frequencies with private state would scale as a loop over shots does.** One `critical` of one line took over half of axitra's time.
- **That new programs would bring new wrong answers.** They brought none. What they lack is speed.
