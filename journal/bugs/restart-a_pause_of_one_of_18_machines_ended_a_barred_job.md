# A pause of one of 18 machines ended a default job that `stop` would finish

- **Found by** a model that tested the default mode on more machines.
- **Showed as** status 70 after a pause of 13 s, during which the program had made a socket.
- **Cause.** The record that bars going back passes along the tree. The members below the silent one lacked it, and voted after the short timeout.
- **Fix.** Each beat says in which interval the job was last barred. A record that comes within one beat of a member's timeout can still be too late.
- **Test.** `so_it_does_if_it_is_barred_while_a_member_with_others_below_it_is_silent` in `crates/sim/tests/scripted/monitors.rs`, with the planted bug `BarPassesOnlyAlongTheTree`.
- **Cost.** One byte in each beat, and up to about 15 once the job has been barred.
