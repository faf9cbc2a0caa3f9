# A child's overwrite of earlier output was lost just before that piece was freed

- **Found by** an independent test of the operator's tools.
- **Showed as** missing bytes in the middle of the file, with status 0.
- **Cause.** A piece of the spool was compared and then freed, and a child takes no lock.
- **Fix.** Its pages are spliced into pipes, freed, and only then read from the pipes. To keep more pieces while a child runs would only have moved the race.
- **Test.** `a_write_just_before_the_freeing_is_kept_even_in_a_gap` in `crates/cli/src/launch/nodes/pieces.rs`, and `a_childs_overwrite_is_made_or_stops_the_job_though_its_piece_is_being_freed` in `tests/tests/command/output_file.rs`.
