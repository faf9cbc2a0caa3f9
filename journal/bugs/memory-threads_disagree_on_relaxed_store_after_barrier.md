# Threads disagreed on which of two atomic stores had won

- **Found by** an independent test of the memory model.
- **Showed as** different values of one byte after a barrier, in half of the rounds.
- **Cause.** The writers of an owned page exchanged diffs, and each laid the others' over its own.
- **Fix.** A node keeps each writer's last diff of a page that several write, and leaves out of a new one what those have with a later stamp. That takes a diff's memory for each such page and writer.
- **Test.** `racing_atomic_stores_to_a_byte_have_one_winner` in `tests/tests/threads/memory.rs`.
