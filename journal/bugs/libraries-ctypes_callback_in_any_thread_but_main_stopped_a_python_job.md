# A `ctypes` callback in a thread other than `main` stopped a Python job

- **Found by** an independent test of Python jobs.
- **Showed as** status 70, for using another thread's executable mapping.
- **Cause.** libffi deals closures from an executable mapping. That existed only in the process that had made it, while libffi's shared globals pointed there.
- **Fix.** libffi's `mmap` gives shared memory, and a jump there is followed if it is a trampoline. That costs a fault in `main` too: an empty callback took 11 to 12 µs where it had taken 6, on a loaded machine.
  A copy of libffi that is linked into another file is not reached.
- **Test.** `pythons_threads_and_children_call_each_others_callbacks` in `tests/tests/libraries.rs`.
