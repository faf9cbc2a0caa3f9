# A wrapper of `malloc` that lists its blocks stops the job, once the program has printed a line

- **Found by** an independent test of threads programs.
- **Showed as** status 70, with a reason that spoke of a `regex_t`.
- **Cause.** What libc allocated for itself through the wrapper lay in a private heap, with the wrapper's header. The next thread stored to that header.
- **Fix.** The wrapper makes a shared block, and so counts it as natively. libc is given a private stand-in, and the two are freed together (`heap/wrappers.rs`).
- **Cost.** In a program with such wrappers, libc's own blocks take room twice.
- **Left.** A program that imports a function whose result it may free, but which is not handed to the shared heap, has no stand-ins: `argz_add` and `open_memstream` are such. Nor has a block of over 2 MB. There the job still stops.
- **Test.** `wrappers_of_malloc_may_list_their_blocks_and_libcs` in `tests/tests/threads/libcs_state.rs`.
