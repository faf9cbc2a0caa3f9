# An input under `/usr`, `/run` or `/var/lib` could change unnoticed

- **Found by** an independent test of going back.
- **Showed as** the next job's answer, with status 0.
- **Cause.** Ten prefixes made a file the system's, and no input.
- **Fix.** Every file is logged but the kernel's, and the tables that the loader and the name service rewrite. Prefixes only let another machine's copy differ.
- **Test.** `tests/privileged/restart/2_input_under_usr_or_var_lib…`.
