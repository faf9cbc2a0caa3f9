# Going back erased another program's write that an excuse had let pass

- **Found by** independent tests of going back and of `--resume`.
- **Showed as** a rival's bytes that were gone, an emptied file that was full again, or a backup's work done twice, each with status 0.
- **Cause.** A file passed if it was empty, if a child had run, if it lay on FUSE, or if the job's last burst had no end.
- **Fix.** [Each page must add up to the job's own writes](../2560-the-tally.md), and [a token tells a backup](../2561-telling-a-backup.md).
- **Test.** `tests/tests/revival/random_writes.rs`, `crates/sim/tests/scripted/tallies.rs`, and six cases in `tests/privileged` that name those entries.
