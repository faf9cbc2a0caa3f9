# A program that streamed from `popen` beside a large mapping of `/dev/shm` all but never ended

- **Found by** an independent test of the changes to mappings and printing.
- **Showed as** over 30 s for what had taken one or two.
- **Cause.** Each read of the pipe compared all of that mapping with its file.
- **Fix.** Pipes and sockets keep only 4 MB of such objects in step. Semaphores and file locks still keep all.
- **Test.** `tests/privileged/files/2_popen_beside_a_large_mapping_of_dev_shm_never_ends`.
