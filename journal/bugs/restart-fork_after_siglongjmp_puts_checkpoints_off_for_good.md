# A `fork` put checkpoints off for good, once a handler had been left by `siglongjmp`

- **Found by** a second attempt at the bugs of [860](../860-what-sigterm-has-caused.md), whose tests were run against the first.
- **Showed as** the warning that a thread has a child process, long after that had ended.
- **Cause.** After such a jump, only the stack tells a handler from other code, and the trap looked at its own, which is the handlers'.
- **Fix.** It looks at the stack of the code that made the call.
- **Test.** `checkpoints_go_on_after_a_fork_though_a_handler_has_been_left_by_a_jump` in `tests/tests/revival.rs`.
