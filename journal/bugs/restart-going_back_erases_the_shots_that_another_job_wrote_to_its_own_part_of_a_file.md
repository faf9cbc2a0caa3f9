# Going back erases the shots that another job has written to its own part of a file

- **Found by** an independent test of `restart`.
- **Showed as** the title says. Two jobs wrote to separate offsets of one file. The first went back, and all 400,000 bytes of the second were gone, with status 0.
- **Cause.** A write at an offset logged only that the file might grow, so the file was cut to its old length or removed. Within that length, whole pieces of 64 KB were put back.
- **Fix.** The log has each burst of the job's writes, with its ranges and the file's time before and after. A later time, or other bytes outside those ranges, stop the job with its files as they are ([1700](../1700-whose-bytes.md)).
- **Test.** `tests/privileged/restart/1_going_back_erases_the_shots_that_another_job_wrote_to_its_own_part_of_a_file`. `a_neighbours_bytes_in_the_same_page_are_not_undone` in `tests/tests/revival/shared_files.rs`.
