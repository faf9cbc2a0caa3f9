# After the command's machine has lost its power, `attach` leaves a hole in the output and ends with 0

- **Found by** a model that tested the operator's tools.
- **Showed as** lost data: see the case for its trigger.
- **Cause.** A head synced its output only with `--data`, and otherwise let the wardens drop bytes that were only in its page cache.
- **Fix.** A head over ssh syncs a file before its bytes count as shown. A bookmark's counts from before the last boot are ignored.
- **Cost.** One `fsync` for each piece of output, of which there is one for each checkpoint or megabyte.
- **Test.** `tests/privileged/launch/2_attach_leaves_a_hole_in_the_output_after_the_commands_machine_has_lost_its_power`.
