# Under `auto`, a chain of locks missed what a thread had stored beside another's section

- **Found by** an independent test of the memory model.
- **Showed as** an old result in a third rank, which had heard of it by way of two mutexes.
- **Cause.** The store was bound to the mutex that another thread held. That mutex's unlock wrote back every lock but itself, so its next holder did not pass the store on by another.
- **Fix.** A rank with several threads saves the section and writes its lock back too, before it lets go. To do so afterwards would race with the next holder. That costs one more release and write-back at each such unlock.
- **Test.** `under_auto_a_chain_of_locks_passes_on_what_a_thread_stored_beside_a_section`, in `ranks`.
