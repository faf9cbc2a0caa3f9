# A marked library that a Python rank loaded made plain stores of its atomics

- **Found by** an independent test of the compiler wrappers.
- **Showed as** a flag that was seen beside stale data, with status 0, or that was never seen.
- **Cause.** `ctypes` loads with `RTLD_LOCAL`, so the library found no runtime, and ran its instructions as it does natively.
- **Fix.** A rank rebinds that symbol, and libatomic's functions, by name in every file, whatever the order of loading.
- **Test.** `a_kernels_atomic_flag_hands_data_over` in `tests/tests/ranks/loaded_later.rs`.
