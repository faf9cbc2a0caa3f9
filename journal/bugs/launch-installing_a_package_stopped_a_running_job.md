# Installing an unrelated package stopped a running job at its next thread

- **Found by** an independent test of common programs.
- **Showed as** status 70, and "has libz.so.1 at another address than main has". An independent check of records met the same after `--resume`. Machines whose caches differ in length would do the same.
- **Cause.** The loader maps `/etc/ld.so.cache` before the libraries that it finds there, so its length moves them.
- **Fix.** Each node asks the loader once for the program's libraries, and has them preloaded in that order. Running the loader with `--inhibit-cache` would break `/proc/self/exe`, and an auditor would be one more library to install.
- **Test.** `threads_start_though_the_loaders_cache_has_grown` in `tests/tests/libraries.rs`.
