# A checkpoint with nearly all descriptors in use could not be brought back

- **Found by** an independent test of going back.
- **Showed as** status 70 and "a worker could not be brought back", if the program had 2 to 4 descriptors to spare under its hard limit.
- **Cause.** `Descriptors::restore` needs more descriptors for itself than `capture` does.
- **Fix.** The checkpoint is put off, with the reason, until so many are free. The limit that counts is the node's, with which a copy begins.
- **Test.** `restart::a_job_goes_back_however_few_descriptors_it_has_to_spare`.
