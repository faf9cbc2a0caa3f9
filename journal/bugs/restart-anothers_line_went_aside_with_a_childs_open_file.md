# Another program's line went aside with a child's open file

- **Found by** reading the rule for a child's new files.
- **Showed as** a list that lacked the line after going back, and status 0.
- **Cause.** A child's writes were not seen, so all that happened to a file that it had open passed for its own.
- **Fix.** They are reported, and the file must rest between them ([3020](../3020-a-childs-writes.md)).
- **Test.** The two privileged cases `restart/3_going_back_moves_aside_*`.
