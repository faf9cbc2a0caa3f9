# After going back, HDF5 reads another file than it is asked for

- **Found by** an independent test of `restart`.
- **Showed as** the title says. `H5Fopen` of one file gave a handle of another, and the stack was wrong, with status 0.
- **Cause.** Removed files came back with each other's inodes, and HDF5 knows its open files by those. Only libgfortran was shown the old ones.
- **Fix.** The log keeps each going back's old and new inodes for good, and every worker exchanges them in what `stat` and its relatives tell the program.
- **Test.** `tests/privileged/restart/1_after_going_back_hdf5_reads_another_file_than_it_is_asked_for`.
