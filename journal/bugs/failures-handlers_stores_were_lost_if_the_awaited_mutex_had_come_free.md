# A handler's stores were lost at its exit, if the awaited mutex had come free

- **Found by** an independent test of a rank's exit.
- **Showed as** a missing result, with status 0.
- **Cause.** The handler's fault completed the lock call beneath it, so its stores were discarded with a section that the program had never entered.
- **Fix.** The exit unlocks such a section. An `exec` may fail and return to it, so that stops the job.
- **Test.** `tests/tests/ranks/late_grants.rs`.
