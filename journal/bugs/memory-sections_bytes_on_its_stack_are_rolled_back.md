# Under `auto` and `entry`, a section's stores to its own stack could be rolled back

- **Found by** the independent check, where `main` once returned into its own stack, and then by giving the simulator's workers a stack.
- **Cause.** Those bytes are published as unlocked ones too, and could reach their home before the commit had merged them at their node. The node then took its page for the same as the home's, and claimed it.
  The commit surrendered it, with the old bytes and the claim's later stamp.
  Under `continue` they are published after the save, by when their frame could have been evicted, with the same effect.
- **Fix.** They are merged when they are counted as unlocked.
- **Test.** A quarter of the simulator's seeds have a stack, and catch the planted `stack-bytes-published-unmerged`.
