# A moved worker's child used an offset that the script no longer shared

- **Found by** checking the rule for inherited offsets against its exceptions.
- **Showed as** a script's line written over the child's, with status 0.
- **Cause.** Only the worker's own calls were seen, unless the job had `--rerun-children`.
- **Fix.** A child that inherits such a descriptor is watched, and the job stops before it uses the offset ([2590](../2590-readings-and-offsets-that-others-can-hear-of.md)).
- **Test.** `privileged/restart/3_script_overwrites_what_a_moved_workers_child_wrote_to_an_inherited_file`.
