# Under `restart`, a mapping for reading missed a child's write once the program had renamed its file

- **Found by** an independent test of files and mappings.
- **Showed as** the old byte, with no fault.
- **Cause.** Such a job has no pins, so the mapping knew its file only by its first name.
- **Fix.** The program's `rename` gives the file's mappings its new name. A rename by a child, or of a folder, is still a known bug.
- **Cost.** In such a job, once any file is mapped, each `rename` opens its result once.
- **Test.** `a_mapping_for_reading_follows_a_rename_in_a_job_that_restarts` in `tests/tests/threads/endings.rs`.
