# A `DIR` crashed another thread, on a file system with large blocks

- **Found by** an independent test of the memory model.
- **Showed as** a bare segmentation fault in `readdir`.
- **Cause.** libc sizes a `DIR` by the block size, so it lay in libc's own heap and passed for the caller's.
- **Fix.** libc's blocks of up to 2 MB lie in the worker's arena, and larger ones at other addresses of its own.
- **Test.** `tests/privileged/memory/2_folder_on_large_block_file_system_crashes_thread`, which mounts such a file system.
