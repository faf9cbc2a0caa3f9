# Strings beside held-back bytes

An instruction on a watched page waits for the held-back bytes that it loads (entry 710). libc's string functions load whole vectors, so `strlen` waited for its string's neighbours.

| Considered | |
|---|---|
| Let a wide load in libc pass with the old bytes | If the string itself is held back, the answer is silently stale |
| Cut the load at its first zero | Some loads begin before their string, and would be cut too early |
| Use bytewise functions while any page is watched | A worker learns that a page is watched only by faulting on it, within the function |
| Begin the call again from its first load | **Chosen.** The page is absent, so that load is the one that faults, and the arguments are still in their registers |

`runtime/bytewise.rs` assumes nothing of libc's code. It follows every path from the function's entry, and jumps only if none reaches the load after a change to memory, an argument or a register of the caller's.

## What it costs

On a page where another worker holds bytes back, those functions take a single step for each byte and not for each vector. Nothing else changes.

## What is left

Nine functions are known, and only their first loads. Any other wide load still waits for its neighbours, which at worst stops the job as a deadlock, and never gives a wrong answer.

[Entry 820](820-instructions-that-the-runtime-runs.md) has replaced all this.
