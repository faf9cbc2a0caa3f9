# What a merge may load

## The problem

A [posted](2770-posted-updates.md) merge runs without its lock, so it may load nothing that another thread's merge updates. Both provers took that on trust: clang's for every load, since "a combiner is a call",
and GCC's for every pointer, every field with a descriptor's name, and every operand that was no target of its own block. A user's combiner breaks each of these.
Of 60 random combiners, 0.5.0 got 18 wrong, all with status 0.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Ask whether the code is Fortran, and compare loads with all targets of the section | Mends the two cases. But `out->p[i] += out->v[i]` has no name, and no known distance from any target |
| Post no merge in a file that has `declare reduction` | Needs another run of the preprocessor, misses Fortran's modules and `-flto`, and costs the file's other reductions |
| Note a merge's loads at run time, as a `critical`'s | Exact, but such a section takes 7 to 14 round trips, and is posted only in the outermost team |
| Keep clang from inlining the combiner | Rests on its name, and on which attribute wins in each version |
| **Prove that the operands are private** | Chosen |

With clang, each other load's address must lead to an `alloca` of the function by casts, offsets and `phi`s alone, and no target's may. An inlined combiner gets its addresses from memory, and fails that.

GCC's RTL does not say where a register got its address, so that half is proved on the dump of the statements, for all merges of a function at once. A stored value may depend on one load that is not private.
The RTL shows that the store is an update, so that load is its old value. Private are local numbers and arrays of them, `alloca`, `malloc`, and the data of a local Fortran array of numbers.
No struct is: the dump cannot tell the private copy from a global of its name. The RTL adds that no target is a pointer or lies in the frame. A pointer may be loaded only if it is a whole variable, or Fortran's.

## What it costs

Sections that have a posted copy, before and after, summed over GCC 12 and clang 14 at `-O2` and at `-O3 -march=native -ffast-math`:

| Programs | Before | After |
|---|---|---|
| The benchmarks `regions`, `solver`, `gradient` and `atomics`, and `rtm_openmp` | 12 | 12 |
| Those and the tests of posting | 282 | 272 |

All ten are merges with a combiner of the user's. The 60 random combiners are right, in jobs and natively, and so are 400 more in jobs.

**Two wrong first guesses** each lost a reduction of the compiler's own, which only those counts showed. A pointer is not always the first term of a sum: loops over a Fortran matrix add it to a stride as an integer.
And clang loads both parts of a complex number before it stores either, so different fields of one struct must count as apart.

## What is still trusted

With GCC, two targets of a merge at an unknown distance are taken for different. That matters only if a combiner loads both before it stores either, and they are one word.
