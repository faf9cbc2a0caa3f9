# A Rust rank's atomics

## The problem

No wrapper compiles Rust, so a rank's atomics on a region are local to its node. One was refused only if it faulted and had the `lock` prefix. `swap` has none, and any store opens the page. Three ranks in safe Rust did 300 of 100 shots.

## The options

| Option | What came of it |
|---|---|
| Refusing atomic types as the program is compiled | Not built. They have every auto trait that `Cell` has, so it takes a trait of our own, which every program's structs would have to derive |
| Stopping the rank in `shared`, by the type's name | Not built. Atomics under a mutex or a file's lock work, and two tests say so |
| Trapping the locked instructions of every Rust rank | Not built. The runtime lies in the same file, so each section of each program would take dozens of traps |
| Taking a trap away once it has met only private memory | Not built. A debug build has one `fetch_add` for all its callers |
| **Trapping them once a region's type names an atomic** | Chosen. Only such programs pay, and all that worked goes on working, but for a sequentially consistent store outside a section: that is the same instruction as `swap` |

A trap goes on in a copy of its instruction, so the handler needs no lock of its own, which would trap again. Rust gives each thread an alternate stack of about 8 KB, which has room for one signal's frame. So a thread now leaves that before it takes any lock.

## What remains

An atomic within the program's own struct is seen only if it faults. So is any where code cannot be changed, or a thread had blocked `SIGSEGV` before the rank joined. Loads and weaker stores are plain moves.
