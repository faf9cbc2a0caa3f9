# Containers that share a network could not run a job under `restart`

- **Found by** an independent test of launching.
- **Showed as** status 70, and `lockclock: Success (os error 0)`.
- **Cause.** Each command checks who has the job's status socket. `SO_PEERCRED` gives the id 0 for a process in another namespace, which rustix's `socket_peercred` cannot hold.
- **Fix.** Both ends of a status socket read only the user, by `peers_user`.
- **Test.** `containers_that_share_a_network_run_one_job` in `tests/tests/restart.rs`.
