# Under `restart`, a peer without the key uses up a warden's descriptors, and the job then hangs for good

- **Found by** an independent test of security.
- **Showed as** the title says. Anyone who can reach the warden's TCP port opens as many connections as `ulimit -Hn` allows (1,024 here), and sends a byte now and then. Each costs a descriptor, a thread and 64 KB. Three seconds of that are enough: a threads program then never gets another thread on that machine, even after all the connections have closed. The only message is "a checkpoint is put off, since thread 26 did not stand still in time".
- **Cause.** `Network::listen` in crates/cli/src/launch/restart/network.rs starts a thread for every connection, with no bound, and the handshake's patience is for each read and not for the whole. The hang: `Door::open` in workers.rs stops accepting at the first error, here `EMFILE` (`map_while(Result::ok)`), and new workers wait for ever. By the source, running out of threads first would abort the warden.
- **Fix.** A warden keeps at most 256 unproven connections, beyond two for each machine, and closes the oldest. The loops that accept connections outlast an error.
- **Test.** `strangers_cannot_use_up_a_wardens_descriptors` in `tests/tests/command/hostile.rs`.
