# After its own machine has been cut off for 45 s, the command waits without a word, though the program has ended

- **Found by** a model that tested how jobs are launched.
- **Showed as** a hang: see the case for its trigger.
- **Cause.** The two ends give up at different times. After the timeout and 30 s, a warden's `Tether` calls `lose_path`, and `streams::detach` puts files in memory in the place of its streams (crates/warden/src/attachment.rs). The head's ssh is patient for ten minutes more, so it outlives the cut. It exits only with the far process, and the warden lives on. So the head never gets `Event::Closed`, and `Head::follow` in crates/warden/src/head.rs loops with every machine in `open`.
- **Fix.** The head ends a connection whose warden's messages have ended. With none left it says that `attach` reaches the job, and exits with 70.
- **Cost.** None.
- **Test.** `tests/privileged/launch/2_command_hangs_without_a_word_after_its_machine_was_cut_off_for_45_s`.
