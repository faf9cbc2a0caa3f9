# Any user can pose as root's job to `status`, `top` and `metrics`

- **Found by** an independent test of security.
- **Showed as** the title says. Root runs a job, as is usual in containers, or watches one. An unprivileged user listens on the abstract socket `lockclock/0/LABEL/ANYTHING` and answers with a picture of a higher epoch. `status --name JOB --json` then gives the forger's picture alone. So it chooses the process ids and `under_replicated` that root's scripts act on. The script needs root, in order to be two users. It is silent. It showed in 3 of 3 runs. Without the forger, 0 of 3.
- **Cause.** `ask` in crates/cli/src/status/socket.rs skips the check of the peer when the asker is root, and `Choice::picture` merges pictures by their name and port, whoever sent them.
- **Fix.** A socket must belong to the user in its name, and `status` asks only one user's: root's own, if there are any.
- **Test.** `tests/privileged/launch/2_other_user_poses_as_roots_job_to_status`.
