# `/dev/stdout`, and cuts of a log, were imitated

- **Found by** testing against the promises.
- **Showed as** overwritten or repeated output, wrong lengths of Fortran records, and a lock that kept nobody out, all with status 0.
- **Cause.** The program got a duplicate of the spool's descriptor, and a log was never compared. Its lock was the spool's.
- **Fix.** [The spool is a plain file](../2620-the-spool-is-a-plain-file.md), and a lock on it stops the job.
- **Test.** `tests/tests/command/output_file.rs`.
