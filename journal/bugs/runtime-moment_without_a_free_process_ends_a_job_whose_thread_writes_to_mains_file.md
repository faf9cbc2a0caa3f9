# A moment without a free process ended a job whose thread wrote to `main`'s file

- **Found by** an independent test of failures.
- **Showed as** status 70 and "cannot start a thread", while another program had all that `ulimit -u` allows for three seconds.
- **Cause.** A deputy is started at each caller's first request, and a refusal was fatal. Only the command waited for its threads.
- **Fix.** That wait is now in `crates/sys/src/tasks.rs`, for all that the job cannot do without: the runtime's threads, nodes and their threads, and the threads that come back from a checkpoint.
  Other callers' requests wait meanwhile. A queue for them would be more state, for a few seconds' gain.
- **Test.** `tests/privileged/runtime/2_moment_without_a_free_process_ends_a_job_whose_thread_writes_to_mains_file`.
