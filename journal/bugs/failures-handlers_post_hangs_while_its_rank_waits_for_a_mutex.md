# A handler's post waited for as long as its rank waited for a mutex

- **Found by** an independent test of ranks.
- **Showed as** a deadlock, when the holder waited for that post.
- **Cause.** Only a rank that takes interrupts adjourned a wait for its handler's calls.
- **Fix.** Any rank does, if the call comes from the thread that waits. A barrier is still not adjourned.
- **Test.** `a_handler_posts_while_its_thread_waits_for_a_mutex_or_a_signal` in `tests/tests/ranks/waiting_threads.rs`.
