# A call without an outcome passed for the job's, or came late

- **Found by** cases that hold a call by `ptrace`.
- **Showed as** a task that was done twice, an old model over the new, or an old mode, all with status 0.
- **Cause.** In doubt, going back went on.
- **Fix.** Such a call is proved by a receipt ([2581](../2581-a-receipt-for-each-taking.md)) or fenced ([2582](../2582-late-calls-are-fenced-or-stop-the-job.md)), or the job stops.
- **Test.** `privileged/restart/3_going_back_undoes_a_rivals_removal_*`, `3_frozen_machines_late_write_*` and `3_machine_that_freezes_within_*`.
