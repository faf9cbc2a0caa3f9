# A rank's `aio_read` and `aio_write` on a region failed

- **Found by** an independent test of files.
- **Showed as** `EFAULT`, and an empty file.
- **Cause.** libc's helper thread gave the region to the kernel.
- **Fix.** A request between a file and a region is carried out as it is made, after the descriptor's earlier ones, and its event is then sent (`trap/asynchronous.rs`).
- **Cost.** Such a request no longer overlaps with the program.
- **Left.** One on a pipe or a socket may still fail with `EFAULT`, and so may `vmsplice`. Made at once, it could wait for its own caller.
- **Test.** `files::asynchronous_requests_reach_a_region` in `tests/tests/ranks.rs`.
