# Under `restart`, the command never exits if the login on one machine hangs

- **Found by** an independent test of the launcher.
- **Showed as** the title says. `--hosts ... --on-failure restart`, where ssh connects to one machine but its shell never reaches the command, as when the home directory's file server is away. ssh's own timeouts do not end that. The script takes 85 s, to outwait the wardens. The other wardens say "still waiting ... check that the same command and key are used there", give up after 60 s and exit. The command stays for good.
- **Cause.** `follow` in crates/cli/src/launch/restart/head.rs waits without limit while `living > 0`, and counts a warden that has never spoken as living. By the source, one frozen machine keeps it there in the same way when the others give up in mid-run.
- **Fix.** The head gives a warden as long to answer as a relay gets, and names its host.
- **Test.** `a_login_that_hangs_is_named_under_restart` in `tests/tests/command/remote.rs`.
