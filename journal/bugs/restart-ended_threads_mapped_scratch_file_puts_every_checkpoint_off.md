# A scratch file that an ended thread had mapped put every checkpoint off

- **Found by** an independent test of `restart`.
- **Showed as** a job that went back to its start, after 3 s with a checkpoint due every 300 ms.
- **Cause.** The thread's process stayed, to keep the file within reach in case the program linked or read it later.
- **Fix.** As the thread ends, a lease tells whether anything else has the file open (`scratch.rs`). If not, nobody can ever look at it, and the mapping is plain memory from then on. Otherwise, and for a `memfd` or on a network's file system, the process stays as before.
- **Test.** `a_scratch_file_that_an_ended_thread_has_mapped_puts_no_checkpoint_off` in `tests/tests/restart.rs`. `an_ended_threads_mapping_stays_tied_to_a_removed_file_that_is_still_open` in `tests/tests/threads/endings.rs` guards the other side.
