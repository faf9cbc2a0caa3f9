# Going back rewound the script's list of shots

- **Found by** an independent test of the operator's tools.
- **Showed as** shots that were done twice, with status 0.
- **Cause.** It moved an inherited descriptor that the program had never used.
- **Fix.** [Such a one is left alone](restart-descriptor_that_the_script_had_saved_ended_the_job.md).
- **Test.** `a_job_leaves_the_descriptors_that_only_its_script_uses_alone` in `tests/tests/restart.rs`.
