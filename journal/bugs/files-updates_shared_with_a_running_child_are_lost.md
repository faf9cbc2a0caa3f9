# A program and its running child lost each other's updates of a mapping

- **Found by** an independent test of files and mappings.
- **Showed as** a counter with half of the additions.
- **Cause.** Mappings were kept in step only at a child's start and at the wait for it.
- **Fix.** They are at pipes, sockets, named semaphores and file locks too. For large files outside `/dev/shm` it is still a known bug ([990](../990-mappings-in-step.md)).
- **Test.** `a_program_and_its_running_child_take_turns_at_a_mapping` in `tests/tests/threads/endings.rs`.
