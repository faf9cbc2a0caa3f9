# The holes of a scratch file counted as memory

- **Found by** a model that tested jobs with `--data`.
- **Showed as** a job that stopped at checkpoint 0 after SIGTERM, since its sparse `tmpfile` was as long as the machine had memory.
- **Cause.** Such a file was read into its worker by its length.
- **Fix.** Only its data is read. A file that really has so much still puts the checkpoint off, and the known bug now has that form.
- **Test.** `the_holes_of_such_a_file_take_no_memory`. The test before it had a sparse file, and now writes all 256 MB, so that it still needs the warden's leave.
