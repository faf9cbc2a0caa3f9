# 892. A library that begins anew

`dlclose` did nothing, as POSIX allows. But closing and loading again is the usual way to reset an old solver's `SAVE` variables, and there it gave a wrong answer without a word.

Unmapping is still out of reach: every worker's loader would have to forget the file. So the library stays mapped, and only its life is begun again (`crates/preload/src/libraries/renewal.rs`).
References are counted. The last `dlclose` runs the destructors. The next `dlopen` gives the globals the values that they had after relocation, and runs the constructors.

**Left as before,** because libc may keep them or their state lies elsewhere: a load with `RTLD_GLOBAL` or `RTLD_NODELETE`, one that a later load has needed, and one in which any file has unique symbols,
thread-local data or handlers for `fork`. Libc does unload some of those, so that is a known bug. Thread-local data has since ceased to count while the program has had only one thread.

A load that brings other libraries with it stays too, unless those are only C's own, such as libm. At first all its files began anew together. A second plugin that shared a helper then ran the first one's
constructors, and a Fortran plugin found its units still open in a runtime that had not been reset.

**Cost.** The shared heap keeps one more copy of each such library's initialised data. Each `dlopen` and `dlclose` takes one more lock, and loading again reads all the library's globals.
