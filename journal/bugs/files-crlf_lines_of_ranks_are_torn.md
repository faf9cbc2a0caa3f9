# Ranks' lines that end in CR LF were torn

- **Found by** an independent test of files and output.
- **Showed as** another rank's row between the two bytes.
- **Cause.** A carriage return ended a line, for the sake of progress bars.
- **Fix.** It does so only on a terminal and on standard error.
- **Test.** `a_carriage_return_ends_a_line_only_where_that_is_redrawn` in `crates/cli/src/launch/nodes/output.rs`.
