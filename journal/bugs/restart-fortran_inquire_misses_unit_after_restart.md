# After a restart, Fortran's `INQUIRE` by name says that an open file is not open

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** the title says. The program opens unit 17. After a checkpoint it inquires, and deletes the file. A node is killed, and the second time `INQUIRE` gives -1. The control kills nothing.
- **Cause.** The file came back as a new inode, and libgfortran remembers the old one.
- **Fix.** libgfortran is shown the device and inode that each open file had before. That also serves a `main` which has moved to another machine.
- **Test.** `fortran_finds_the_unit_of_a_file_that_has_come_back_as_a_copy` in `tests/tests/revival.rs`.
