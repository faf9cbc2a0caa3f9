# A late grandchild waited for a warden that the test had stopped

- **Found by** a run of CI beside 16 busy processes.
- **Showed as** "waited in vain for the child to be reaped", in `nor_is_that_of_a_child_whose_handler_exits_with_0`.
- **Cause (read).** The test stops the wardens, signals each process that it finds, and waits for the child's end. A `sleep` that is born meanwhile misses the signal. Its `exec` is watched, and so waits for a warden, and the shell waits for it.
- **Fix.** The test signals such late processes too. Its limits and assertions are the same.
