# When a warden is killed, a worker that is starting takes another user's socket for its warden's

- **Found by** an independent test of `restart`.
- **Showed as** the title says. Under `restart`, another user reads the name `@lockclock-warden/…` from `/proc/net/unix`, and tries to bind it in a loop. The warden is killed, as for lack of memory, while its node starts threads. - **What is seen:** a worker connects to that user's socket, and sends its `Hello`. By the code the answer may be `Become`, which replaces the worker's memory and so runs any code as the job's user. That step was not tried, and the worker lives only until its node notices the warden's death.
- **Cause.** `connect` in `crates/preload/src/restart/mod.rs` does not ask who listens. The warden does check its side. It is a lead of LEADS.md.
- **Fix.** A worker asks the kernel who listens before it sends a byte, and ends if that is another user.
- **Test.** `tests/privileged/launch/2_worker_speaks_to_another_user_who_takes_its_dead_wardens_socket`.
