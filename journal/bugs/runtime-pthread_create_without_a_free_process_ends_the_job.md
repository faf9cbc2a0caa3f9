# `pthread_create` in a moment without a free process ended the job

- **Found by** an independent test of failures.
- **Showed as** status 126 and "cannot start the program", where the native program tries again.
- **Cause.** The thread's process is started after the call has returned, and its node took a refusal for the thread's death.
- **Fix.** The node waits for up to a minute, unless the job ends. To give `EAGAIN` instead, every `pthread_create` would have to wait for its process and that one's threads.
  A limit that is too low for the job itself still ends it, now a minute after the first message.
- **Test.** `tests/privileged/runtime/3_pthread_create_without_a_free_process_ends_the_job`.
