# After `make install` of the very same build, a running job with `restart` no longer survives a machine's death

- **Found by** an independent test of installing.
- **Showed as** the title says. Lockclock is installed again while a job runs, by `make install`, `pip install --force-reinstall` or a site's configuration tool. Later a machine is lost.
- **Cause.** `node_command` in `crates/cli/src/launch/nodes/local.rs` runs `env::current_exe()`, which is now "lockclock (deleted)". `Area::backing` in `restart/process.rs` refuses any mapping whose file has been replaced.
- **Fix.** A command whose file has been replaced starts its nodes from the file that it is running. A library that has been replaced by the same build can be saved. Installing another build still ends a job at its next failure.
- **Test.** `a_job_goes_back_though_lockclock_has_been_installed_again` in `tests/tests/revival.rs`.
