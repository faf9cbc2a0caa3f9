# A finished job keeps its answer after a new version of its library is installed

- **Found by** a model that checked clients' records.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** Only the files that had been mapped were compared, by their resolved names.
- **Fix.** The loader is asked which of the user's libraries it would take now, and the job runs anew if those are others.
- **Test.** `tests/privileged/disks/2_finished_job_keeps_its_answer_after_a_new_version_of_its_library_is_installed`.
