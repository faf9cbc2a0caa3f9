# Commands whose program has different arguments form one job, and mix their results

- **Found by** an independent test of the launcher.
- **Showed as** the title says. `--host-index`, with `./scale 10` on two machines and `./scale 1000` on the third. A typing slip does it. So does a loop over parameters on each machine, once one machine is a step ahead, for instance after it was dropped from a job. It is silent: all three exit with 0, and the total for factor 10 is 1020 instead of 30.
- **Cause.** `Setting::plan` in crates/cli/src/launch/setting.rs hashes the name, hosts, port and options into `identity`, and `prepare` in crates/node/src/lib.rs adds the builds. Neither adds the program's arguments, though `--resume` compares them.
- **Fix.** The handshake covers the arguments. Commands that differed in them on purpose must now differ in their environment instead.
- **Test.** `commands_whose_program_has_other_arguments_do_not_form_a_job` in `tests/tests/command/hosts.rs`.
