# Under a named `restart`, held output had no bound

- **Found by** a model that tested going back.
- **Showed as** 2.1 GB of memory on four machines, for 300 MB of output.
- **Cause.** Output was appended until a checkpoint came, and that sent all of it to every member.
- **Fix.** At 256 MB the program waits for a checkpoint. If that is put off, the output is shown, and the job is barred. See [3283](../3283-bounds-on-the-interval-and-on-output.md).
- **Test.** `tests/privileged/restart/2_held_output_has_no_bound_…`, which now takes 551 MB.
- **Cost.** Such a job cannot go back until its next checkpoint.
