# On NFS, a name stayed absent after another thread had made it

- **Found by** an independent test of files on shared file systems.
- **Showed as** a wrong answer: 2 of 6 shots were stacked.
- **Cause.** Each machine's kernel remembered that the name was absent.
- **Fix.** [Tokens for files](../1730-tokens-for-files.md): after another machine has changed any name, each folder and name on a path is looked up afresh.
- **Test.** `tests/privileged/files/1_on_nfs_a_shot_that_was_looked_for_before_another_thread_wrote_it_stays_absent`.
