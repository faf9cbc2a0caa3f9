# How the compiler wrapper makes atomics calls

## The problem

An atomic load or a release store is a plain `mov`, so the runtime could only order every store, or be wrong. The compiler knows which they are. Old programs synchronise by `volatile` too,
and a rank with unknown code is refused, so `volatile` had to be served rather than reported.

## GCC

| Option | What came of it |
|---|---|
| `-fno-inline-atomics`, and a header for what it misses | Not built. gfortran reads no header, the header's path would be in every list of dependencies, and `volatile` stays unseen |
| `-fsanitize=thread` | Not built. GCC then instruments every access |
| A plugin | Not built. It needs headers that few machines have |
| `-fno-inline-atomics`, and rewriting the rest in the assembly | Built, as of `a96e3d38`. Right, but slow: see below |
| **Rewriting all of them in the assembly** | Chosen, in `0058752a` |

`-dP` prints each instruction's RTL beside it, and there atomic and volatile memory is `mem/v`. `-wrapper` hands us the driver's steps, so no command line is parsed. GCC drops that option before link-time
optimisation, and it has to be put back in `COLLECT_GCC_OPTIONS`.

The wrong guess was that a call costs only where it is made. A migration with one `omp atomic` ran 22% more instructions *with that line never reached*: GCC keeps no vector constants in registers across a call,
and so rebuilt one inside the hot loop of the same function. `-fira-region=all` and `-fira-loop-pressure` changed nothing.

| Millions of instructions, one thread, by Valgrind | Plain | `-fno-inline-atomics` | Rewritten |
|---|---|---|---|
| GCC 12, `-O3` | 499 | 612 | 500 |
| GCC 12, `-O2` | 691 | 768 | |
| GCC 12, `-O3 -march=haswell` | 137 | 139 | |
| GCC 15, `-O3` | 500 | 507 | |
| GCC 15, `-O2` | 691 | 780 | |

The first row took 1.0, 1.7 and 1.0 s of a busy machine's processor. The price is that a site must keep all registers itself. With libatomic behind it, a load takes 9.0 ns, and a float addition 24, against 0.3 and 5.5 inline.
That made 518 million instructions in the first row. So a site first tests a weak symbol of the runtime's, and natively runs its instruction: 1.9 and 7.0 ns. A linker that resolved that symbol to zero would hide every atomic,
so the verdict checks that it has a dynamic relocation. Saving only the live registers would make calls in a job cheaper, and has not been tried.

Three things failed on the way.

- Fences as calls. The runtime tells a loop that polls with `flush` by its registers and stack, and saw the thunk's instead. GCC's fences stay instructions, which it traps.
- Stubs at the end of the file, each with its site's `.loc`. They lie outside the unit's address ranges, so messages lost their source lines. They now lie at the site.
- Knowing a private `volatile` local by its name. Locals that share a stack slot lose their names. Compiling again with `-fstack-reuse=none` does not reach link-time optimisation. Such a slot is now private if its function
  takes the address of none of the variables that it accesses as `volatile`.

## clang

ThreadSanitizer's pass can be limited to atomics, but then misses `volatile`. So the compilation is cut in two, and the IR is rewritten between, for both. No shim is needed.

## Inline functions

A marked library's call of `std::atomic::load` can bind to a trusted library's plain copy. Making inline functions `protected` stops that, but an executable that is not position-independent then fails to link, with GNU ld and lld.
`-Bsymbolic-functions` would stop programs replacing any function. So such a library was linked a second time, with a `--dynamic-list` of all its other symbols, until [that proved to give a function two addresses](bugs/libraries-marked_library_has_its_own_address_for_an_inline_function.md).
