# Going back erases another program's bytes in a file that the job has mapped

- **Found by** an independent test of going back.
- **Showed as** another program's synced shot that was gone, with status 0.
- **Cause.** The runtime's own writes, which are a mapping's write-backs and what threads print to a redirected stream, told no outcome. Their burst claimed all bytes and never ended, so it excused any change.
- **Fix.** They are bursts like [any other write](../1700-whose-bytes.md), with their ranges and the time that they leave. The endless kind is gone.
- **Test.** `revival::shared_files::nor_are_those_beside_what_the_job_has_stored_through_a_mapping_or_printed`.
