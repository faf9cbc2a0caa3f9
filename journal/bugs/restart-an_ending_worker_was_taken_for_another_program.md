# An ending worker was taken for another program

- **Found by** an independent test of the documented limits.
- **Showed as** status 70, "another program has locked shot10.bin", when a machine was cut off whose worker had a new file open. Or the new files stayed, empty, and the program took their shots for done.
- **Cause.** The machines shared a kernel. A process that is ending keeps its files until its memory is freed, but shows neither them nor its environment in `/proc`.
- **Fix.** A user of the file who cannot be seen is waited for: up to 60 s while some process is ending, and in any case 10 s before the job is stopped. A stranger who can be seen counts at once. A file that is left for an unseen user is emptied first, and removed if that goes within the 10 s without writing. A first try failed 6 times of 50, probably since it took a killed worker for alive while one of its threads had memory.
- **Test.** `tests/privileged/restart/2_cut_off_machine_that_has_a_new_file_open_is_taken_for_another_program` and `tests/privileged/restart/2_lost_machines_new_files_stay_empty_and_their_shots_are_skipped`.
