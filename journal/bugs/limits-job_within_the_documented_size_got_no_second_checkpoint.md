# A job within the documented size got no second checkpoint

- **Found by** a model that tested the limits of size.
- **Showed as** "too little memory" at every later attempt, in a job that rewrote 21% of its memory.
- **Cause.** The manual allowed a quarter, but such a job needs five times its data.
- **Fix.** The manual has the true rule, and a job whose checkpoint does not fit says how many machines it needs. See [3283](../3283-bounds-on-the-interval-and-on-output.md).
- **Test.** `tests/privileged/limits/2_job_that_rewrites_…`, which runs it on that many.
- **Cost.** None. Such a job still gets no second checkpoint on too few machines.
