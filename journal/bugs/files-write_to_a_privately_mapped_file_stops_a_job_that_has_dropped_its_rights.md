# A write to a privately mapped file stopped a job that had dropped its rights

- **Found by** an independent test of the changes to mappings and printing.
- **Showed as** status 70 and "cannot read it again".
- **Cause.** Private mappings had come to be read again too, and any failure to do so stopped the job.
- **Fix.** A private one stays as it is then, which POSIX allows.
- **Test.** `tests/privileged/files/3_write_to_a_privately_mapped_file_stops_a_job_that_has_dropped_its_rights`.
