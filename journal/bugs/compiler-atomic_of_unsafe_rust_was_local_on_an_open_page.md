# An atomic that `unsafe` Rust made of a region was local, if its page was open

- **Showed as** 300 shots done of 100, with status 0.
- **Cause.** An update was seen only if it faulted, and any earlier store opens the page.
- **Fix.** The traps of [1812](../1812-a-rust-ranks-atomics.md) are back, from the first region on and whatever its type. What had spoken against that was the runtime's own locked instructions, which lie in the same file. Each of those is now put back when it first traps, so a section takes no trap.
  Loads and stores stay unseen: in `rustc`'s output they are the moves that a `Cell` has.
- **Test.** `ranks::a_rust_ranks_atomic_is_seen_on_a_page_that_is_open_already`.
