# The rename of a missing file hides the error of its new name

- **Found by** an independent test of the fixes to going back.
- **Showed as** `ENOENT` under `restart`, where the native error is `ENOTDIR`, `EBADF` or `ELOOP`.
- **Cause.** Such a call is not made, and only its first name was looked at.
- **Fix.** The directories of both names are looked at, in the kernel's order.
- **Test.** `a_call_that_would_take_nothing_gives_its_native_error` in `tests/tests/revival/shared_files.rs`.
