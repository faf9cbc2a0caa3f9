# A Fortran unit on `/dev/stdout` lost its first record after earlier output

- **Found by** an independent test of the standard streams.
- **Showed as** zeroes in its place, under `restart`.
- **Cause.** The program gets a duplicate. gfortran takes a new unit to be at 0, and cuts the file to its first record's length.
- **Fix.** A cut that removes nothing, if counted from where the name was opened, is not made. Another below its offset stops the job, unless the program has sought. An offset of its own would not outlast a checkpoint.
- **Test.** `a_fortran_unit_on_dev_stdout_follows_the_earlier_output` in `tests/tests/command/output_file.rs`.
