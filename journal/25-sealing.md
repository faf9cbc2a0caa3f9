# Sealing: a three-hello handshake and 22 bytes a packet

**Problem.** Every packet must be authenticated and encrypted, and replays refused: within a job, from an earlier job
with the same key file, and after a node restarts with no memory of what it has seen. A saved section is about five
packets and 320 bytes, against a budget of 5 wire bytes for each changed byte, so each byte of header counts five times.

**Options.**

- *One key for the job, and a counter for each sender.* No handshake, but a restarted node cannot tell a replay from
  news, and a second job with the same key file would use the same nonces. Rejected on paper.
- *Noise with a pre-shared key.* It gives forward secrecy, but its handshake expects its messages in order, so lost,
  repeated and crossed ones would need a state machine around it in any case. 256 nodes are also 32,640 pairs, each
  with its Diffie-Hellman operations. Not built.
- *Keys derived from both ends' random boots, proved fresh by an echoed challenge.* One kind of message, which can be
  answered without remembering that it came. This is what we have. It costs forward secrecy for key files, which
  docs/SECURITY.md says.

A first draft kept a list of a peer's retired boots instead of renewing the challenge. On paper, a delayed hello from a
run that the node had *never seen* would then have retired the living one for good. With the challenge renewed at each
session, an old session can legitimately return (two processes claiming one slot), so packet numbers belong to the peer
and not to the session, and the hello carries the next one. `seal::tests` has a story for the replay and one for the return.

**The cipher.** Sealing and opening one packet, best of 50 batches, on a processor with VAES:

| Bytes | *ring* AES-128-GCM | *ring* AES-256-GCM | *ring* ChaCha20-Poly1305 | `aes-gcm` 0.10, AES-128 |
|---|---|---|---|---|
| 64 | 170 ns | 176 ns | 410 ns | 270 ns |
| 400 | 253 ns | 279 ns | 827 ns | 811 ns |
| 1,400 | 525 ns | 605 ns | 2,118 ns | 2,523 ns |
| 65,536 | 13.3 µs | 16.7 µs | 80.1 µs | 97.8 µs |

The pure Rust crate also uses the AES instructions, and is still three to seven times slower at our sizes. *ring* needs
a C compiler, which users have. `lockclock doctor` repeats this measurement on each machine.

**Result.** 16 bytes of tag, 2 of lane and sender, 4 of packet number. Sessions were made on first use. 256 nodes on one
machine, with a rank each, start, form, count and end in 2.3 s, at a load average of 186 from other work.

**Handshakes ahead of need** (1763d5f). A busy lock's first round met a new peer at nearly every hop, and on 256 nodes took up to
1.66 s against 0.2 later. Now a node that has joined the job greets the others, one in each turn of its loop. In a trial that greeted
all at once, on 64 nodes of 16 machines, the longest wait of `hot` fell from 324 and 232 ms to 170 and 138. On 256 it was
still 1.43 s: [most of it was something else](67-nothing-else-in-a-turn.md).
