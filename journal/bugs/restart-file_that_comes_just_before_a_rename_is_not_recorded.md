# A file that is delivered just before the job renames or removes it is in no record

- **Found by** CI, in `nor_is_its_file_under_a_name_that_the_job_had_freed`.
- **Showed as** a job that went back and ended with 0, though it had taken another program's second batch, which was then not put back.
- **Cause.** The warden records nothing for a name that is not there, and the call was made all the same. A program that polls by `rename` is often between the two.
- **Fix.** A call that would remove or rename nothing gives `ENOENT` without being made.
- **Test.** The scene `two_batches_in_haste` of that test, in `tests/tests/restart.rs`.
