# What a child stores to a MAP_SHARED mapping before exec, or a vfork child to any memory, is lost

- **Found by** an independent test of children.
- **Showed as** the title says. A child's `exec` fails, and it leaves `errno` for its parent in an anonymous `MAP_SHARED` mapping, or after `vfork` in a global. No thread is needed. Natively the parent reports "No such file or directory". Here it reports that the tool was started. It is silent: status 0, no message. It showed in 4 of 4 runs, and the control (an `exec` that succeeds) in 0 of 4.
- **Cause.** `begin` and `Child::fetch` in `crates/preload/src/process/child.rs` give the child private copies of all pages, and `vfork` in `children.rs` is a `fork`.
- **Fix.** The child keeps a twin of each page that it fetches, and sends back what has changed when it calls `exec` or exits. The parent makes the stores to shared mappings, and after `vfork` all others too, unless the child has allocated memory, to which they might point.
- **Test.** `a_childs_stores_before_exec_reach_the_memory_that_it_shares` in `tests/tests/threads/endings.rs`.
