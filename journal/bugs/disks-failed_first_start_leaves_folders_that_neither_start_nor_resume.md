# A failed first start left folders that could be neither started nor resumed

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** "add --resume", and then "nothing to resume".
- **Cause.** A folder counted as used from its first record, and as resumable only from its label.
- **Fix.** Folders count as used only if one has a label, before which nothing is confirmed.
- **Test.** `a_first_start_that_failed_can_be_made_again` in `tests/tests/disk/refusals.rs`.
