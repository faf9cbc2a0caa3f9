# Frames from under one mutex showed in a later local array

- **Found by** an independent test of the memory model.
- **Showed as** results that a worker had stored in `main`'s array, mixed with the frames of `snprintf`.
- **Cause.** Those frames were bound to the log's mutex, which the worker never took. It saw zeroes there, so its stores of zero bound nothing.
- **Fix.** What a release has of its worker's own stack counts as unlocked writes too. [Entry 701](../701-time-and-new-lives.md) has the cost.
- **Test.** `frames_of_another_mutexs_section_do_not_show_in_a_later_local_array` in `tests/tests/threads/memory.rs`.
