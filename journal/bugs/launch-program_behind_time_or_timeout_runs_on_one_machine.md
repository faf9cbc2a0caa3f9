# A program behind `timeout` ran on one machine

- **Showed as** idle machines, and no word.
- **Fix.** The wrapper moves in front of the command, or is refused ([1621](../1621-wrappers-limits-and-the-doctor.md)).
- **Test.** `a_program_behind_timeout_or_env_is_spread_and_one_behind_taskset_or_a_script_is_refused` in `tests/tests/command/surroundings.rs`.
