# A machine did not rejoin if the job had meanwhile rewritten a file that was fresh at its start

- **Found by** an independent test of `--host-index`.
- **Showed as** an unchanged command that waited for the job's end, so that the next loss left no majority. It was a regression.
- **Cause.** A file stopped counting as a loop's only if it changed while this machine had a command ([1941](../1941-what-a-loop-gives-its-commands.md)).
- **Fix.** The other machines tell a waiting command which of their files they have seen change, and those stop counting too.
- **Test.** `loops::and_though_a_file_that_all_share_has_changed_meanwhile`.
