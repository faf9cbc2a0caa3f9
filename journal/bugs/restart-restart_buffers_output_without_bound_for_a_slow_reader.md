# Under `restart` a slow reader of standard output never holds the program back, so a warden's memory grows without bound

- **Found by** an independent test of `restart`.
- **Showed as** the title says. Plain use, no fault: `lockclock run --on-failure restart -- ./solver | xz`, or `| less`. The program prints 20 MB a second, and its reader takes 1 MB a second. Natively, and under `stop`, the program then waits in `write`. Here it runs on, and the first warden grows by the difference: 20 MB a second, with a jump to over 1.2 GB after half a minute, when a checkpoint takes up what is held. No checkpoint is taken while the initiator is showing output, so the job's protection grows stale too. The script measures the growth, and does not run the machine out of memory. It is silent: nothing is said of the growth.
- **Cause.** The sink in `crates/cli/src/launch/restart/nodes.rs` sends every piece as `Note::Output` into an unbounded channel, and `restart/state.rs` in `protocol` appends it to `run.output`. `MAX_HELD_OUTPUT` (`restart/initiator.rs`) only calls for an earlier checkpoint, which cannot begin while `show` blocks on the reader. The same must hold while checkpoints are put off, as by a `tmpfile`.
- **Fix.** While a checkpoint's output waits for its reader, no warden takes more from its workers, who then wait as they would natively.
- **Test.** `a_reader_that_waits_holds_the_program_back` in `tests/tests/revival.rs`.
