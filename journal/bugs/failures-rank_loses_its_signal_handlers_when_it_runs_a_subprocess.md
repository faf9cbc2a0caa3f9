# After `subprocess.run`, a Python rank's signal handlers never run again, and those signals are swallowed

- **Found by** an independent test of the fixes of ranks.
- **Showed as** the title says. No fault, any mode. A rank has signal handlers, and starts a command by `vfork`, whose child resets them to `SIG_DFL` before `exec`. Python 3.10 and later do that in every plain `subprocess` call. From then on the rank's own alarm and SIGTERM (any signal that had a handler, so also the SIGINT behind `KeyboardInterrupt`) neither run the handler nor end the rank. A timeout never fires, and a handler that saves work at SIGTERM does not run.
- **Cause.** `interpose/signals.rs` `is_relayed` asks `joined()`, which is true in a child of `vfork` (only `fork` sets `FORKED`). So `replace_action` writes the child's `SIG_DFL` into `ACTIONS`, which is the parent's memory. The parent's kernel action is still `relay`, which finds no handler and returns.
- **Fix.** A child of `vfork` changes only the kernel's actions, and leaves its parent's table alone.
- **Test.** `tests/privileged/failures/1_rank_loses_its_signal_handlers_when_it_runs_a_subprocess`.
