# A job that had read over 100,000 files could not be resumed

- **Found by** a model that tested the disks.
- **Showed as** status 70 at every resume.
- **Cause.** The list of inputs has a limit, beyond which nothing could be compared.
- **Fix.** For further files their folders are kept, and a file there that has changed since the checkpoint has the resume refused ([3204](../3204-premises-that-were-missed.md)).
- **Test.** `tests/privileged/disks/2_job_that_has_read_over_100000_files_cannot_be_resumed`.
