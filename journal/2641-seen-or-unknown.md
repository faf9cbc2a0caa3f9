# Code is seen, or it is unknown

## The problem

Seven cases gave wrong answers with status 0, each where a search for atomics had ended in "probably harmless". The rule is now that a doubt makes the code unknown, so the job is strict or refused.
Its price is false alarms, so each doubt was drawn no wider than it must be. Those that a user can settle have a name for `--trust`.

## The choices

| Where | Chosen | What lost |
|---|---|---|
| A Rust rank's regions | A trait of the crate's own, with a derive. The traps of [1812](1812-a-rust-ranks-atomics.md) go | Rewriting `rustc`'s output, which needs a wrapper for Cargo and the standard library. Having the trait imply zerocopy's, which would need two derives on each struct |
| Data among code | Any offset at which an atomic begins, and from which code can be read on to a jump or a return. It applies to marked files and those of `--trust` | Applying it to the listed libraries, whose sources were read. By the opcodes, about one random byte in 170 begins an `xchg` with memory, so any real table raises the doubt |
| Generated code | `lock` at any offset. `xchg` wherever the page leads when read on from its start or its entry, past bytes that are no instruction. A page that cannot stay sealed is unknown | `xchg` at any offset: its opcodes are the second bytes of `ja` and `jbe`, so `--trust jit` would trust nothing. One that directly follows data is therefore the user's to vouch for |
| Inline functions | Any pointer to the file's own copy outside `std`, if marked code is loaded | Trusting only symbol by symbol, since a class with inline virtual functions has many. `inlines-of-FILE` covers them |
| The list of libraries | A symbol for each library, also in an archive's index | A symbol for files that are known by their folder. glibc's `gconv/libJIS.so` has only tables, and became unknown |
| What a rank's `dlopen` brings in | The libraries that use a symbol of the program's, of a marked file's or of `lockclock.h` | Judging all. Debian's HDF5 needs libcurl and its dozens, whose constructors cannot find a region, and such ranks would be refused |
| A file's code that is made writable | A stop | Counting it as generated. Each thread has its own copy of that code, so a strict job would still run the old |
| A file that is mapped to write code and to run it | A stop | Leaving both to the kernel, where no other thread would have either |

## What was checked

`doctor` was given a program that is linked with every listed library on this machine, and with those of the wheels of NumPy, h5py and netCDF4: 65 trusted files for threads and 82 for ranks.
The release before gives the same classes, and so it does for eleven static archives. netCDF's Fortran library, segyio and libmpdec were not at hand, so their symbols are from their interfaces.
