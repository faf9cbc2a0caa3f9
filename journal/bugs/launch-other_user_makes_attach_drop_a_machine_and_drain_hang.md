# Another user can make `drain` and `add` hang, and `attach` drop a sound machine

- **Found by** a model that tested how jobs are launched.
- **Showed as** a hole in security: see the case for its trigger.
- **Cause.** `SteeringOptions::ask` in crates/launch/src/steering.rs and `reach` in crates/warden/src/attachment.rs call `connect_to_owner` for one name after another, and each waits `PATIENCE` for a full queue.
- **Fix.** Sockets that answer at once are tried first, and the rest side by side.
- **Cost.** None.
- **Test.** `tests/privileged/launch/3_other_user_makes_attach_drop_a_machine_and_drain_hang`.
