# A condition's signal published nothing while its worker held another lock

- **Found by** a model that checked records against the promises.
- **Showed as** a woken rank that found 0 for 42, with status 0.
- **Cause.** A signal within a section left the publication to the unlock, which need not be of the waiter's mutex.
- **Fix.** A waiter leaves its mutex's name in the variable. A thread that signals within a section publishes first, unless it holds that mutex itself. To publish at every signal would lengthen each producer's section by a round trip, and to ask the queue's home would too.
- **Cost.** A signal within a section reads the variable, which may lie on another page, and the first wait changes 8 bytes.
- **Left.** A thread that signals under another mutex, and has never synchronised with the variable's first waiter, may not find the name.
- **Test.** `tests/privileged/memory/3_conditions_signal_publishes_nothing_while_its_worker_holds_another_lock`, and `a_signal_under_another_mutex_publishes` in `tests/tests/threads`.
