# Going back to the start gave `main` another machine's variables and `umask`

- **Found by** an independent test of restarts with `--host-index`.
- **Showed as** a total of 3 in place of 21, in a file of mode 644 in place of 600, with status 0.
- **Cause.** A worker that started afresh had the surroundings of the command on its new machine.
- **Fix.** The log has those under which `main` and each rank first ran, and a node starts the worker in them ([1710](../1710-a-workers-surroundings.md)).
- **Test.** `main_goes_back_to_the_start_with_its_variables_mask_and_limits` and `so_does_each_rank_with_its_own` in `tests/tests/revival/surroundings.rs`.
