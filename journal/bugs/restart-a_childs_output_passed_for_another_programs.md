# A child's output passed for another program's

- **Found by** an independent check of `--rerun-children`.
- **Showed as** status 70 after a failure, in a program that opens a file and gives it to a child as its output.
- **Cause.** Only the tally could explain a file that the program had made, and it has no child's writes.
- **Fix.** Such a file is copied aside before it is put back ([2610](../2610-what-children-have-made.md)).
- **Test.** `watched_children::a_file_that_the_program_and_its_children_fill_by_turns_is_made_again` and the two that follow it, in `revival`.
