# After `exec 3>&1`, the first failure ended the job and overwrote its output

- **Found by** an independent test of the operator's tools.
- **Showed as** status 70, and lost lines.
- **Cause.** A checkpoint took each inherited file's offset and length for the program's.
- **Fix.** It does so only once the process has used the descriptor, or its offset has moved while a child ran (`restart/untouched.rs`).
- **Test.** `a_job_leaves_the_descriptors_that_only_its_script_uses_alone` in `tests/tests/restart.rs`.
