# With `--host-index`, output comes twice when `main`'s machine is lost as it shows it

- **Found by** an independent test of `restart`.
- **Showed as** the title says. 50,000 lines go to a slow reader, and the first machine is killed when 64 KB are out. The second shows all of them again. In the control the reader has finished before the kill.
- **Cause.** What has been shown is recorded only after a whole checkpoint's output (`crates/cli/src/launch/restart/streams.rs`).
- **Fix.** The first machine writes to a pipe in steps, and tells the others how far it has come before each wait for the reader. What it wrote in the moment before its death can still come twice, with the warning: no runtime can show and record in one step.
- **Test.** `tests/privileged/restart/2_output_comes_twice_after_restart`.
