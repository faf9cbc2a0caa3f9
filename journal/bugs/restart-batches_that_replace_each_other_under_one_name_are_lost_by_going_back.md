# Going back over a file that was read in several versions loses all but the last, without a word

- **Found by** an independent test of the fixes to going back.
- **Showed as** the title says. A producer replaces `batch` by `rename` whenever the job has taken the one before, and the job adds up what comes. A machine dies after three batches. A steering file whose value was changed half way is the same: the new value then holds from the start. - **Seen:** the job goes back, finds only the third batch, prints 30 instead of 60, and exits with 0.
- **Cause.** `check_inputs` in `files/inputs.rs` keeps only the last `Record::Read` of each file. Journal 852 wants that for jobs that poll a file, but the log shows that the job has read bytes which are now gone.
- **Fix.** Every version that was read is compared. An earlier one passes only if the file has merely grown since.
- **Test.** `nor_is_the_last_of_several_versions_unless_it_has_only_grown` in `tests/tests/restart.rs`.
