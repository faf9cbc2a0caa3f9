# Once a thread had had a child, others' calls on pipes crawled beside a large `memfd`

- **Found by** an independent test of the changes to mappings and printing.
- **Showed as** over 30 s for 5,000 bytes.
- **Cause.** Each read compared the whole mapping with its file, since another thread's child is never known to have gone.
- **Fix.** Pipes and sockets keep only 4 MB of such objects in step. That much is still compared when no child is left.
- **Test.** `tests/privileged/files/2_threads_pipe_crawls_for_good_beside_a_memfd_once_a_thread_has_had_a_child`.
