# Masked, scattered, atomic and the kernel's stores of a saved inner section were lost

- **Found by** a model that tested failures.
- **Showed as** 70 where 1,000,006 had been saved, and a flag that was clear, after the holder's death under `continue`. A `memset` of 1 MB in such a section took minutes.
- **Cause.** Those stores were found only by comparing, which misses a byte that an outer section has already given the same value. A string instruction was stepped once for each byte.
- **Fix.** Each reports its bytes ([3241](../3241-every-way-to-store.md)). A failed compare-and-swap stores nothing, and a string instruction runs to its page's end.
- **Test.** `threads::inner_stores`, and `operands::tests` in `crates/lockclock`, which runs every form of store that the processor has.
- **Cost.** An atomic that stores an outer section's value again is a full change. A system call's result is stored whole.
