# What `sendfile` or `splice` sends to the standard output comes before text that was flushed earlier

- **Found by** an independent test of files and standard streams.
- **Showed as** the title says. Default options, no fault. `main`, once it has had a thread, prints and flushes a header that does not end with a newline, and sends the body by `sendfile` or `splice`. All bodies come first, and all headers at the end, with status 0. In the control the header ends with a newline.
- **Cause.** `output::write_output` holds the unfinished line back, and sees only `write` and `writev`. `output::before_use` is called only for another thread's descriptors (`trap/forward.rs`), so none of `main`'s own other calls on descriptor 1 or 2 sends it.
- **Fix.** The unfinished line is sent before any other call that writes to the same place, also through a duplicate.
- **Test.** `no_call_overtakes_an_unfinished_line` in `tests/tests/threads/endings.rs`.
