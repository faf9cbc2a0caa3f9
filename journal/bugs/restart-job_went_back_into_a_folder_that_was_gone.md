# The job went back into a folder that its child had removed

- **Found by** a model that tested going back.
- **Showed as** an `fopen` that had succeeded and now failed.
- **Cause.** Nothing asked whether the folder of a logged name was still there.
- **Fix.** It must be, unless the job or a child has made it since ([3220](../3220-proving-the-whole-undoing.md)). A child that removes it asks for a checkpoint at once. A name below a plain file is no longer logged: the test of random trees showed that it passed for a lost folder's.
- **Test.** `revival/undoing.rs`: `a_folder_that_a_second_run_needs_must_be_there`.
- **Cost.** None.
