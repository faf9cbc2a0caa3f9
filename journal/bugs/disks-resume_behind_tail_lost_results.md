# `--resume` behind `tail` lost the results from before the stop

- **Found by** an independent test of the fixes to `--resume`.
- **Showed as** a file that lacked lines, with status 0.
- **Cause.** A file behind `tail` had been exempted, so that `| tail -n 1 > FILE` could be resumed. That is right only if enough lines follow.
- **Fix.** The exemption is gone. The needless refusal has a case.
- **Test.** `what_tail_has_written_at_a_stop_must_be_kept` in `tests/tests/disk/checkpoints.rs`.
