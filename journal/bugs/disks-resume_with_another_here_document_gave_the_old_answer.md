# `--resume` with another here-document gave the old one's answer

- **Found by** an independent test of the fixes to `--resume`.
- **Showed as** a wrong sum, with status 0.
- **Cause.** A file that was read through `/dev/fd` counted as unused.
- **Fix.** A resumed job compares it with the checkpoint's bytes, and stops if they differ.
- **Test.** `a_here_document_may_be_left_out_but_not_changed` in `tests/tests/disk/premises.rs`.
