# Python's `preexec_fn` stops the job

- **Found by** a trial of Python's `subprocess`.
- **Showed as** "called fork without exec", with one thread as with many.
- **Cause.** In a child, libc's own functions serve locks that were shared, of which we set only a few words. `sem_post` took what else lay there for waiters, and made a futex call of a kind that was refused. Mutexes, condition variables and read-write locks had the same fault.
- **Fix.** A child clears those words, or leaves libc out ([941](../941-between-fork-and-exec.md)).
- **Test.** `a_child_runs_python_before_its_exec` in `tests/tests/python.rs`, and `a_child_can_use_locks_whose_memory_was_not_cleared` in `tests/tests/threads/libcs_state.rs`.
