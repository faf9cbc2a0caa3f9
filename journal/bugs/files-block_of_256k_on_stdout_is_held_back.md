# A flushed block of 256 KB stayed in the launcher

- **Found by** an independent test of files and output.
- **Showed as** a child's output before the block's, or a hang when the program awaited an answer.
- **Cause.** The launcher took a read that filled its buffer for part of a longer write, and kept the unfinished line until that process wrote again.
- **Fix.** It keeps lines back only for ranks and tags. A threads program's runtime keeps its own calls whole.
- **Test.** `a_write_that_fills_the_buffer_is_not_kept_back` in `crates/cli/src/launch/nodes/output.rs`.
