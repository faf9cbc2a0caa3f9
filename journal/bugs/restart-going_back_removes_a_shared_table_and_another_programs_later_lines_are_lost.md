# Going back removes a shared table that another program has open, and all that it appends later is lost

- **Found by** an independent test of `restart`.
- **Showed as** the title says. Two programs opened one new table for appending. Going back removed it, and the other's later lines went to a file without a name.
- **Cause.** Any file under a name that had been free was removed, whoever had it open.
- **Fix.** Such a file stays, empty, if another program has it open for writing ([1700](../1700-whose-bytes.md)).
- **Test.** `tests/privileged/restart/2_going_back_removes_a_shared_table_and_another_programs_later_lines_are_lost`.
