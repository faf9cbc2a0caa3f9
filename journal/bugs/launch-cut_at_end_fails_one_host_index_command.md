# A cut shorter than the timeout, as the job ends, makes one `--host-index` command fail

- **Found by** an independent test of the launcher.
- **Showed as** the title says. One machine is cut off for over 12 s but less than the timeout, and the program ends meanwhile. The script uses 15 s and `--failure-timeout 20s`; the default of `stop` is 60 s. The machine's own rank had already exited with 0. The other commands exit with 0. This one hangs for the timeout and 30 s, and exits with 70, saying that saved writes are lost.
- **Cause.** `Supervisor::is_done` in crates/cli/src/launch/supervisor/mod.rs kills the nodes `ENDING_PATIENCE` (12 s) after the end, though `Node::end` means them to stay for three timeouts and 10 s, so nobody is left to tell the machine that comes back.
- **Fix.** A launcher that is apart lets its nodes stay as long as they mean to.
- **Test.** `tests/privileged/launch/2_cut_at_end_fails_one_host_index_command`.
