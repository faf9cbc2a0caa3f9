# Under Slurm an empty standing key file is accepted, and then anyone who knows the step's number can join the job

- **Found by** an independent test of security.
- **Showed as** the title says. `~/.config/lockclock/key` has no bytes. lockclock makes that file by itself and never syncs it, so a crash of the machine or file server soon after the first job can leave it so.
- **Cause.** `Step::key` in `crates/cli/src/launch/slurm.rs` reads the file by itself, and not by `read_key`. So a fix for `1_weak_key_file_is_accepted` will miss it. `create_key` links its draft without `sync_all`.
- **Fix.** One function reads and checks both kinds of key file, and a new standing key is synced before it gets its name.
- **Test.** `an_empty_standing_key_is_refused_under_slurm` in `tests/tests/command/refusals.rs`.
