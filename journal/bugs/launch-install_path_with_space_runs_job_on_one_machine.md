# Installed under a path with a space, lockclock runs a threads program natively on one machine, with status 0

- **Found by** an independent test of the launcher.
- **Showed as** the title says. `lockclock` and `liblockclock.so` lie in a folder such as `my apps`. It is so with `--nodes`, `--hosts` and `restart`. The loader prints "object ... from LD_PRELOAD cannot be preloaded ... ignored", lockclock says nothing, and the other machines stand idle. The loader also tries the path's second half, `apps/liblockclock.so`, in the working directory, and would load whatever is there.
- **Cause.** `Program::new` in crates/node/src/program/mod.rs puts the path into `LD_PRELOAD`, which is split at spaces and colons. Nothing checks that `main` ever joins the job.
- **Fix.** Such a library is preloaded by its bare name. A path that the loader would misread in any case is refused.
- **Test.** `lockclock_may_be_installed_under_a_path_with_a_space` in `tests/tests/command/surroundings.rs`.
