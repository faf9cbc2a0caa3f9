# A finished job skips a shot that is added to a folder under `.local`

- **Found by** a model that checked clients' records.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** Looks and listings under `.local` and `.cache` were left out.
- **Fix.** One rule says which names are the user's, for readings and looks alike.
- **Test.** `tests/privileged/disks/3_finished_job_skips_a_shot_that_is_added_to_a_folder_under_local`.
