# The node file of 256 machines with 128 cores each aborts the command

- **Found by** a model that tested how jobs are launched.
- **Showed as** a crash: see the case for its trigger.
- **Cause.** `resolve` in crates/launch/src/cluster.rs starts a thread for each line, before repeats are dropped, and joins none until all have been started. Their stacks pass `vm.max_map_count`. With real names it also makes as many queries of DNS.
- **Fix.** Each name is looked up once, 256 at a time.
- **Cost.** None.
- **Test.** `tests/privileged/launch/3_node_file_of_256_machines_with_128_cores_aborts_the_command`.
