# `attach` gives the output and the status of another job of the same program, without a word

- **Found by** a model that tested the operator's tools.
- **Showed as** a wrong answer: see the case for its trigger.
- **Cause.** `AttachOptions::find` in crates/warden/src/head/attach.rs takes the first job that answers, by the latest bookmark. With `--host`, `reach` in attachment.rs takes the first socket.
- **Fix.** `attach` asks every job of that name. Of several it takes the one that was started in its directory, or else lists them for `--job`.
- **Cost.** Up to 5 s for each namesake that still has its command.
- **Test.** `tests/privileged/launch/2_attach_gives_the_output_of_another_job_of_the_same_program`.
