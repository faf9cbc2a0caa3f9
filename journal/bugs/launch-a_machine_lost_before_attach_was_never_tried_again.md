# A machine that was lost before `attach` was never tried again

- **Found by** a model that tested changes of machines.
- **Showed as** a job that ran on without a machine which was up again.
- **Cause.** A new head took every absent machine for drained. One whose drain was refused stayed marked as drained too.
- **Fix.** The head tells the wardens which are drained, and a new head learns that from them. A refusal takes the mark off.
- **Test.** `tests/privileged/launch/3_machine_that_is_lost_before_attach_is_never_tried_again`.
- **Cost.** None.
