# Once a child has run, going back cuts another job's lines from a table to which both append

- **Found by** an independent test of `restart`.
- **Showed as** the title says. With `--rerun-children`, a job ran `true` and appended to a table. Going back cut another program's line from it.
- **Cause.** Once any child had run, no file's length was checked.
- **Fix.** A change is put down to a child only if one has run since the job last saw that file, and at the time of that change ([1700](../1700-whose-bytes.md)).
- **Test.** `tests/privileged/restart/2_going_back_cuts_another_jobs_lines_from_a_shared_table_once_a_child_has_run`.
