# A mutex did not pass on what a running initialiser had written

- **Found by** an independent test of the memory model.
- **Showed as** an object that read as zeroes, found under the mutex under which its constructor had listed it.
- **Cause.** An initialiser runs under a lock of the runtime's, so its writes did not count as unlocked.
- **Fix.** A thread that holds only such locks saves and publishes their sections before it takes one of the program's. So an initialiser that dies after it has taken a mutex leaves what it had written until then. One that throws publishes too.
- **Test.** `a_mutex_passes_on_what_a_running_initialiser_has_written` in `tests/tests/threads/memory.rs`.
