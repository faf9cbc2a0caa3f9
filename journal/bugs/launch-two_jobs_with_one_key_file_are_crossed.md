# Without the key, someone on the network can cross two jobs that share a key file, and change their answers

- **Found by** an independent test of security.
- **Showed as** the title says. Two runs of one program over ssh at once, with one `--key-file`, the same hosts and options, and no `--port`. They differ in their environment. As they form, a rule on one machine's path exchanges the two jobs' port numbers in its datagrams. Each job takes in the other's node and rank. It is silent: both exit with 0, with totals of 1020 and 2010 instead of 30 and 3000.
- **Cause.** `Setting::plan` in crates/cli/src/launch/setting.rs hashes the option `self.port`, which is `None`, into `identity`, and not the port that it then draws at random. So the two jobs have one identity. Hashing the program's arguments would not cure this.
- **Fix.** Where one command starts all machines, the handshake covers a random number of the job's own. A warden's handshake also names its receiver.
- **Test.** `tests/privileged/launch/1_two_jobs_with_one_key_file_are_crossed`.
