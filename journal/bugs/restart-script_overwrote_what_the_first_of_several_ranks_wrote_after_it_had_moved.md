# A job's script overwrote what the first of several ranks wrote to an inherited file after it had moved

- **Found by** the mending of [the same for `main`](restart-script_overwrote_what_main_wrote_after_it_had_moved.md), which left a case.
- **Showed as** a table that lacked a shot, with status 0, under `--host-index`.
- **Cause.** No offset was passed on among several ranks, since others may have gone further with the first machine's descriptor.
- **Fix.** Rank 0's is passed on too. Among several ranks the first machine takes it only if it lies ahead.
- **Left.** The other ranks. They have a case.
- **Test.** `and_where_the_first_of_several_ranks_has` in `tests/tests/revival/inherited_offsets.rs`.
