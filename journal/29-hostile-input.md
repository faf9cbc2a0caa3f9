# Hostile input, and what a killed launcher leaves

**Fuzzing.** `fuzz/` has nine targets under libFuzzer, built by the stable compiler with coverage and overflow checks
but no sanitizer. They are in the workspace, with a short random run in `make test`, so that they cannot rot. Each took
ten million inputs without a crash: sealed packets, TCP frames, link packets, the view's notes with Raft's messages,
engine messages, the aside lane, replies, a ring's raw memory, and sequences of requests into two real engines.

The last did crash on its first long run: a well-formed request could name a page so high that its address overflowed.
Requests are now checked for range, and such a worker counts as dead. 300,000 inputs had not found it. It fell soon after
the dictionary got the greatest varints.

Not fuzzed: well-formed but senseless *engine messages* given to an engine. Only holders of the key can send those, and
a broken invariant is meant to abort.

**A scribbling worker** has its own ring, but all of a node's workers share one board of calling bits. Wiping it loses
another worker's call, and that worker would wait for ever. Found by reading; the node now looks at every line once a
second. The test also showed that a worker which found its ring garbled exited with a status, and that this became the
job's under `--on-failure continue`. It aborts now, like any other crash.

**Orphans.** The test that kills the launcher failed once, leaving two `sleep`s. When the launcher dies, each node's
own thread kills its descendants. But the first worker's death also ends the job, and another node's main thread could
kill its workers and exit before that thread had adopted their children. Killing the launcher of 12 ranks 60 times left
59 processes. Nodes now adopt orphans from their start and clear them at every exit: 0 left in 200 kills.
