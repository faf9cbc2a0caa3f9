# Ranks that move write over each other in an inherited file

- **Found by** an independent test of going back.
- **Showed as** 16 of 18 records, with status 0.
- **Cause.** Under another machine's command each rank opens the file by itself, at the same offset.
- **Fix.** The log has each rank that goes on from that offset, and the job stops before a second does. They may run on different machines by then, so they cannot have one. A rank that first seeks, appends or gives positions is not counted.
- **Test.** `tests/privileged/restart/3_ranks_that_move_write_over_each_other_in_an_inherited_file`.
