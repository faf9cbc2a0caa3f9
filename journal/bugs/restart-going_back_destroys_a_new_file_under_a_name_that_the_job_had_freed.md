# Going back destroys a new file that another program has put under a name which the job had removed or renamed

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** the title says. A hand-over by name. A producer leaves `batch.txt`; the job claims it by `rename`, or removes it once read; the producer leaves the next `batch.txt`. A machine dies before the next checkpoint. A file of new parameters that a solver reads and removes is the same. - **Seen:** the second batch exists nowhere any more. The job prints "1 batches, sum 1000" for "2 batches, sum 3345", and exits with 0 without a word.
- **Cause.** In `cli/src/launch/restart/files`, nothing asks whether what now lies under a logged name was made by the job. `move_back` clears `from`, and `refill` writes the old bytes over the new file. `check_nothing_is_added` notices only a longer file, and after a rename (`Record::Grown`) not even that.
- **Fix.** The log says when the job frees a name, and when it fills one. Going back stops before any change if a freed name has, or has had, a file that the job has not made. A name that the job fills itself too is not checked. Each removal now takes a round of the wardens.
- **Test.** `nor_is_its_file_under_a_name_that_the_job_had_freed` in `tests/tests/restart.rs`.
