# Noise for the keys, and our own packets

**Problem.** The [first handshake](25-sealing.md) was our own design, and derived its keys from the job's key and two
numbers that were sent in the clear. Whoever recorded a job and later found its key file could read the recording. It
also compared only the release's number, so two different builds of 0.1.0 were let into one job.

**The pattern** is `NNpsk0`: all nodes share one key and have no identities of their own, and with the key mixed in
first a forged hello is refused before any Diffie-Hellman operation.

Noise leaves loss, repeats and crossing to its user. On paper there were three ways to deal with crossing:

- *A handshake for each direction.* Nothing can cross, but it doubles the Diffie-Hellman operations.
- *Either end initiates, with a tie-break.* A node cannot tell a crossing from a hello of its own that was lost.
- *Only the lower slot initiates.* The higher one must ask, which costs a round trip when it needs the session first.
  Nodes meet ahead of need, so that is seldom on a lock's path. This is what we have.

Noise's first message can be replayed, so the responder must wait for proof that the initiator has the new keys. That
proof is simply the initiator's next hello, since every hello names the session that its sender has. The same field
makes a needless hello harmless. Without it, each forged packet would have led to a new session.

**The packets.** Sealing and opening one packet on one core, best of 200 batches, at a load average of 10 on 32 cores:

| Bytes | `snow`'s transport | *ring* AES-256, in place | *ring* AES-128, in place | `aws-lc-rs` AES-128, in place |
|---|---|---|---|---|
| 64 | 205 ns | 185 ns | 175 ns | 249 ns |
| 400 | 343 ns | 320 ns | 290 ns | 366 ns |
| 1,400 | 859 ns | 725 ns | 701 ns | 629 ns |
| 8,900 | 4.1 µs | 2.3 µs | 2.0 µs | 1.8 µs |
| 65,000 | 18.0 µs | 15.8 µs | 13.8 µs | 11.2 µs |
| 1,048,576 | 304 µs | 244 µs | 222 µs | 179 µs |

`snow`'s transport uses *ring*'s AES-256, copies at both ends, and needs a large packet cut into pieces of 64 KB. It takes
37% longer for a megabyte. So `snow` only makes the keys, and packets are sealed as before. `aws-lc-rs` takes 19% less
time in bulk and 26% more at a section's size, and is a large C library to build. It is the thing to try if sealing ever
bounds a stencil.

**Before and after,** with `seal::round_trip_cost`, which also copies the text once. Four alternate runs of each, at a load
average of 43:

| | Before | After |
|---|---|---|
| 400 bytes | 270 to 317 ns | 255 to 292 ns |
| 1,400 bytes | 519 to 663 ns | 499 to 586 ns |
| 64 KB | 4.30 to 4.46 GB/s | 4.36 to 4.53 GB/s |
| 1 MB | 4.36 to 4.56 GB/s | 4.31 to 4.54 GB/s |
| A handshake, both ends together | 11 µs | 182 µs |

Three shorter runs at a load of 69 gave 2.9 to 4.1 GB/s in bulk, on both sides. The handshake is the price. With 256 nodes on one machine,
which is 32,640 pairs, a job that only starts and ends took 14 s of user time against 3.5, and 3.8 to 5.0 s by the clock
against 3.3 to 7.4. That is 40 ms for each node. A bare handshake took 310 µs until `curve25519-dalek` got its
precomputed tables, which `snow` leaves out.

**The build's identity** is the linker's build ID. A commit's name would miss uncommitted changes and be absent from a
tarball, and a hash of the sources would miss the compiler and its options. The cost is that two machines that each
compiled the same sources may be refused. The release's number used to go into the choice of port, so two releases would
never have heard each other in order to complain; it no longer does. Over ssh the far end checks the build before it
reads any message of the launcher's.
