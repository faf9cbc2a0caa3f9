# A job in the background rewound its script's input

- **Found by** an independent test of the operator's tools.
- **Showed as** shots that were done twice, with no fault and status 0.
- **Cause.** At its end the command set the input's offset to where the program had left off, though the shell had read on.
- **Fix.** It moves the offset only if the program has read something and nobody else has.
- **Test.** `a_job_leaves_the_descriptors_that_only_its_script_uses_alone` in `tests/tests/restart.rs`.
