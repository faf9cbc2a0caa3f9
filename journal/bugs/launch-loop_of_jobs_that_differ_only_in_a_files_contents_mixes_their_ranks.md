# A loop of jobs that differed only in a file's or pipe's contents mixed their ranks

- **Found by** an independent test of `--host-index`.
- **Showed as** a total of 13 for 4, with status 0, after one machine's command had been killed and its loop had gone on.
- **Cause.** A machine's two commands were compared only in their directory, input's name and variables.
- **Fix.** They are compared in their pipes too, and in the files that they name and that have just been written ([1941](../1941-what-a-loop-gives-its-commands.md)). A file that nothing names is still a known bug.
- **Test.** `loops::so_does_one_whose_program_names_a_file_that_the_loop_has_rewritten`, and the three after it.
