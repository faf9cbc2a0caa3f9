# A finished job ended with 0 into an emptied file

- **Found by** a model that tested the disks.
- **Showed as** an empty `answer` in a script that was requeued after the solver had finished.
- **Cause.** The output's file was not compared for a job that had ended.
- **Fix.** It is, and the job runs anew ([3201](../3201-whatever-was-read.md)).
- **Test.** `finished::or_an_output`.
