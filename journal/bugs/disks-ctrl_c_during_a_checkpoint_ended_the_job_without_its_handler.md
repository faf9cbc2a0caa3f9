# Ctrl-C during a checkpoint ended the job without its handler

- **Found by** the test below, in one run under load.
- **Showed as** "the program may be ending in answer to SIGINT or SIGHUP" as the job's last words.
- **Cause.** That obstacle could arise while shares were being stored, and the initiator took it for a failed disk.
- **Fix.** It only puts the checkpoint off.
- **Test.** `a_job_is_resumed_from_before_the_ctrl_c_that_it_has_answered` in `tests/tests/command/ending_signals.rs`, which meets that moment only now and then.
