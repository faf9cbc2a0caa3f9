# A checkpoint has a worker that a signal is killing, so the resumed job dies too

- **Found by** `a_signal_that_kills_a_worker_leaves_the_checkpoint`, which failed once on a starved machine.
- **Showed as** a job with `restart` and `--data` that SIGHUP had killed, and whose `--resume` died of SIGHUP again at once. A second `--resume` took the checkpoint before. The program had no handler.
- **Cause.** The runtime sees such a signal before the process dies of it. A request for a pause that came meanwhile was let in: by `undivert` for SIGHUP and SIGINT, and at any point for SIGUSR1 and the like. The signal was no longer pending, so nothing put the checkpoint off, and the worker was saved within its handler.
- **Fix.** A pause waits for as long as a signal that has no handler of the program's is being relayed (`crates/lockclock/src/runtime/signals.rs`): first by the mask, and then by `pause::forbidden`, since a trapped change of the mask unblocks the request. So it is either pending, which puts the checkpoint off, or has ended the process.
- **Test.** `nor_with_a_signal_that_is_about_to_kill_it` in `tests/tests/disk/checkpoints.rs`.
