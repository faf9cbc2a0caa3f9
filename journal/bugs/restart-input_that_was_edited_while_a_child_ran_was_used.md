# An input that was edited while a child ran was used after going back

- **Found by** an independent test of going back.
- **Showed as** the next job's answer, with status 0.
- **Cause.** Any change or removal within a child's life was put down to that child. But a child's change is not undone, so the job would read other bytes than before in that case too.
- **Fix.** A child excuses only a file that a child had made before it was read, or one in a cache's folder.
- **Test.** `tests/privileged/restart/2_parameters_that_are_edited…`.
