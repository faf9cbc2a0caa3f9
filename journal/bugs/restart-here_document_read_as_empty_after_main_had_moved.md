# A here-document read as empty after `main` had moved

- **Found by** an independent test of [the fix for inherited here-strings](restart-inherited_terminal_or_here_string_put_checkpoints_off.md).
- **Showed as** a sum of 0, with status 0.
- **Cause.** Under a command that lacked the file, `/dev/null` stood in for it, and could be opened through `/dev/fd`.
- **Fix.** A checkpoint has the file's bytes, and makes it anew there. A job of several ranks stops instead, since they may have shared its offset.
- **Test.** `a_here_document_may_be_left_out_but_not_changed` in `tests/tests/disk/premises.rs`.
