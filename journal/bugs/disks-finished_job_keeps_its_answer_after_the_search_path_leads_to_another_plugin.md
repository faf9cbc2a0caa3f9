# A finished job keeps its answer after the search path leads to another plugin

- **Found by** a model that checked clients' records.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** A library that `dlopen` had found by the search path was not looked up again, and `LD_*` counted as variables of the login.
- **Fix.** `--resume=if-any` runs a finished job anew if `LD_LIBRARY_PATH` has changed.
- **Test.** `tests/privileged/disks/3_finished_job_keeps_its_answer_after_the_search_path_leads_to_another_plugin`.
