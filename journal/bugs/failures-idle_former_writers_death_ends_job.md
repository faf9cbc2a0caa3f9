# The death of an idle machine ended the job, if it had once written another's page

- **Found by** an independent test of the five promises.
- **Showed as** "data was lost", though nothing was.
- **Cause.** The owner assumed that any dropped writer's last diffs might be missing.
- **Fix.** Only a mesh lets others pass before the diffs have come. So the owner stops the job only if it had a mesh with that node.
- **Test.** `a_node_that_had_written_anothers_page_may_die_once_it_is_idle` in `crates/sim/tests/scripted/promises.rs`.
