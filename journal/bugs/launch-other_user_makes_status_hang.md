# Another user of the machine can make `status` hang for good

- **Found by** an independent test of security.
- **Showed as** the title says. Another user listens on one abstract socket named `lockclock/UID/LABEL/0`, with its queue full. Whenever no real launcher answers, as once the job has ended, the owner's `status` never returns, so a script that polls it for the job's end never goes on. The script needs root, in order to be two users. It is silent. It showed in 3 of 3 runs. Without that socket, 0 of 3.
- **Cause.** `ask` in crates/cli/src/status/socket.rs connects with no time limit, before it can check who listens, and `Choice::picture` waits without limit for the first answer. By the source, `top` and `metrics --listen` also leak a thread and a descriptor at each refresh.
- **Fix.** Connecting, and the wait for the first answer, are bounded.
- **Test.** `tests/privileged/launch/3_other_user_makes_status_hang`.
