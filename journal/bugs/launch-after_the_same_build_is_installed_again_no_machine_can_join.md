# Once the same build has been installed again, no machine can join a running job

- **Found by** a model that tested how jobs are launched.
- **Showed as** a broken promise: see the case for its trigger.
- **Cause.** `start_with` in crates/launch/src/nodes/ssh.rs asks `env::current_exe` at each login, and Linux now gives ".../lockclock (deleted)".
- **Fix.** The path is taken once.
- **Cost.** None.
- **Test.** `tests/privileged/launch/3_after_the_same_build_is_installed_again_no_machine_can_join`.
