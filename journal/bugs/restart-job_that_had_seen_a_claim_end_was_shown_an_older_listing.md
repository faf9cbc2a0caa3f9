# A job that had seen a producer's claim end was shown the listing from before that

- **Found by** an independent test of the end of the past.
- **Showed as** two shots of three, with status 0.
- **Cause.** A try for a claim, and `F_GETLK`, are answered by the present. The job then took another way, and its next listing passed for one that it had skipped.
- **Fix.** A refused claim is logged as a look. One that ends otherwise than before ends the past, and so does `F_GETLK`.
- **Test.** `tests/privileged/restart/2_job_that_has_waited_for_a_claim_to_end…`.
