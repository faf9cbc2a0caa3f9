# Stores over held-back bytes

A thread that holds an outer mutex leaves dead frames on its stack, and later lends a buffer that lies on them. Its server's first store waited for those bytes, and the job stopped as deadlocked.

| Considered | |
|---|---|
| Leave out of the section what lies below the stack pointer | The runtime is not entered between the one function's return and the next one's call |
| Never hold back a worker's own stack | Half of a section's writes to a local variable would outlive their holder |
| Let a store pass | **Chosen.** It needs nothing of the bytes that it replaces |

The runtime makes the store itself (entry 820), so it counts even if it has the value that its worker sees. It is stamped later than the held-back bytes, which so lose at their release, and their worker sifts them out.
The storer may read its own bytes again. For that the nodes are told the stamps of what is held back: a byte that its holder has written again since is waited for again.

## What it costs

A hand-over sends each page's diff, with its stamps. Outside a section each such store is one more request to the node. Neither was measured.

## What is left

A third thread that reads the reply waits until the holder next hands over or unlocks. Stores still wait in ranks, which have no sifting, and on the few pages of globals that have private parts.

## A long inner section

Its stores were watched for 2,048 instructions, and after that its release took whole words. They are now counted afresh from each store that shares a word with an outer section's byte, except on the stack.
A loop of such stores so pays two signals in each turn, for as long as it runs. A first such store that comes after 2,048 other uses is still not seen.
To watch for good would be exact, but a loop that merely reads a global beside the outer section's write would be thousands of times slower, and look hung.
