# A `readv` that names a buffer twice leaves its first contents there

- **Found by** a model that tried to break a new fix.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** Each shared buffer gets a private copy, and since `b4aca47d` `Stage::finish` in `crates/lockclock/src/interpose/stage.rs` copies those back in reverse. It does so that `Written::Measured` finds its length already stored. `preadv` and `recvmsg` take the same path.
- **Fix.** Buffers that are filled go back in their order, and only the updated ones in reverse.
- **Test.** `tests/privileged/files/2_readv_that_names_a_buffer_twice_leaves_its_first_contents_there`.
