# The atomics of a rank in safe Rust gave each shot to every rank

- **Found by** an independent test of the compiler wrappers.
- **Showed as** 290 to 300 of 100 shots, with status 0.
- **Cause.** An atomic was refused only if it faulted and had the `lock` prefix.
- **Fix.** `xchg` counts too, and [all such instructions trap](../1812-a-rust-ranks-atomics.md) once a region's type names an atomic.
- **Test.** `so_is_one_whose_atomic_finds_its_page_open` in `tests/tests/ranks.rs`.
