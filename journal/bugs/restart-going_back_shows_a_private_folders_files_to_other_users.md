# Going back moved a private folder's files to where other users could read them

- **Found by** an independent test of the operator's tools.
- **Showed as** a child's file from a folder of `mkdtemp`, readable in `.lockclock-aside-*`.
- **Cause.** That folder had the default mode. So had what was put back, until it was whole.
- **Fix.** They are made with mode 700 or 600.
- **Test.** `what_is_set_aside_is_closed_to_other_users` in `tests/tests/restart.rs`.
