# Going back fails if a rival takes a task as it is put back

- **Found by** an independent test of going back.
- **Showed as** status 70 and "cannot be put back", after another worker of the queue had been given some tasks twice, and some empty.
- **Cause.** The undoing made several passes under each file's real name.
- **Fix.** It works under private names, and gives each its real one by one last rename ([2100](../2100-giving-a-name-back.md)).
- **Test.** `tests/tests/revival/queues.rs`.
