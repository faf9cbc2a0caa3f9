# Going back undid finished results, and then stopped at one that another program had taken

- **Found by** a model that tested going back.
- **Showed as** two images that were neither old nor new, and status 70, after the third had been moved to an archive.
- **Cause.** A missing file passed every check. The undoing made it anew, and took its own zeroes for another program's.
- **Fix.** The log tells which files must still be there, and a missing one stops the job first ([3220](../3220-proving-the-whole-undoing.md)). One that a child has removed, or that is missing at a resume, is made anew, and the second check knows that copy.
- **Test.** `revival/undoing.rs`: `a_result_that_another_program_has_taken_stops_the_job_before_any_other_is_undone`.
- **Cost.** A failure now stops a job whose new result another program has moved away since the checkpoint. It went on, and delivered that twice.
