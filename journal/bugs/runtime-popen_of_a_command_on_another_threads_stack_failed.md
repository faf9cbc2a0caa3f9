# `popen` of a command on another thread's stack failed

- **Found by** an independent test of strangers' stacks.
- **Showed as** `ENOMEM`, where the job used to stop with the reason.
- **Cause.** The command was not copied, since that stack was not yet shared.
- **Fix.** It is touched first.
- **Test.** `tests/privileged/runtime/3_popen_of_a_command_on_another_threads_stack_fails`.
