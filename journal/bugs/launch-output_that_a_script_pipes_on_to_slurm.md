# Under Slurm, output that a script piped on was lost with `main`'s machine, and a prompt never came

- **Cause.** Any pipe in a step was taken for Slurm's when lines were held, and only the task's own when delivery was awaited.
- **Fix.** Both follow the task's pipeline ([1374](../1374-pipelines-under-slurm.md)).
- **Tests.** `2_output_that_a_script_pipes_on_to_slurm_*` and `3_prompt_never_appears_*` in `tests/privileged/launch`.
