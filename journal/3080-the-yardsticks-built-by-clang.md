# 3080. The yardsticks, built by clang

## The question

Are the yardsticks as fast when clang builds them as when GCC does?

## The method

`028eac65` with the `quick` build, on a virtual machine of 32 EPYC cores, with 24 threads. GCC 12 and clang 14 had `-O3 -march=native`, and took turns, three times each.
*Native* is the plain compiler's program with its own runtime. *Job* is the wrapper's, on `--nodes 6 --workers-per-node 4 --link 100us,1200M` under `restart`. Times are seconds from launch to exit, in the order of the runs.

The host took 10 to 15% of the processor time from the first run of each compiler, and from GCC's second. clang's first run was ended at its limit, before its last two programs.

| Program | GCC, native | GCC, job | clang, native | clang, job |
|---|---|---|---|---|
| `migrate --frequencies 480 --stack 0` | 10.9, 6.2, 4.8 | 5.6, 5.2, 4.5 | 16.7, 8.3, 7.8 | 7.3, 5.6, 5.3 |
| `--stack 2` | 4.0, 4.4, 3.5 | 4.7, 5.3, 4.1 | 7.2, 6.7, 6.6 | 6.1, 4.9, 4.3 |
| `--stack 3` | 3.8, 3.9, 3.5 | 6.1, 4.2, 3.5 | 5.9, 4.7, 4.5 | 7.6, 4.7, 4.8 |
| `--stack 1 --work 100 --frequencies 4096` | 2.2, 2.3, 2.9 | 9.8, 13.5, 6.0 | 3.1, 3.1, 2.7 | 8.5, 8.0, 7.3 |
| `gradient --shots 96 --batch 48` | 8.5, 4.1, 3.3 | 6.8, 4.6, 4.1 | 21.5, 12.5, 15.6 | 24.7, 16.2, 16.4 |
| with `--stack 1` | 4.6, 4.4, 3.7 | 5.3, 5.3, 4.7 | 16.6, 14.9 | 18.0, 17.5 |
| `solver --steps 120` | 5.7, 4.8, 4.8 | 8.7, 6.6, 6.4 | 5.8, 5.8 | 7.7, 7.7 |

Every job gave its native digest. The compilers' digests agree too, but for `solver`'s, which has the bits of its floats.

## The answer

**No, but the difference is there natively too.** In the last round, which was undisturbed, clang's jobs took 1.05 to 1.4 times as long as GCC's for `migrate` and `solver`, and 3.7 to 4 times for `gradient`.
Natively `gradient` takes 4.1 to 4.7 times as long. As multiples of their own native times in that round, clang's jobs took 0.65 to 1.35 and GCC's 0.95 to 1.35. The stack by atomics took 2.7 and 2.1.

## What it found

**The command that `make install` builds could not compile anything with clang.** One pattern of the wrapper's ignores case, which needs a feature of the `regex` crate that only a dependency of the tests switched on.
Every test, and the wheel, builds the whole workspace, and so had it. The crate now has its default features, so the two builds have the same patterns. No other feature differs between them but an empty default of `once_cell`'s.
