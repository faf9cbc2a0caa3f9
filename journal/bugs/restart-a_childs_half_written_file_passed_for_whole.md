# A child's half-written file passed for a whole one

- **Found by** an independent check of `--rerun-children`.
- **Showed as** status 0 and a wrong sum, in a program that runs a tool only if its file is missing.
- **Cause.** Going back left what children had made, and showed no past once a child had started.
- **Fix.** It is set aside, and older names keep their past ([2610](../2610-what-children-have-made.md)).
- **Test.** `watched_children::nor_is_it_after_another_child_has_run` and the three that follow it, in `revival`.
