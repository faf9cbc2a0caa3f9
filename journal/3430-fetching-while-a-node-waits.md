# Fetching while a node waits

A holder of a busy lock waited for pages in 0.4 to 2.4 round trips of each section, while its node had been idle for the whole of its wait for the token.
So a node now keeps each busy lock's working set, and brings it up to date meanwhile (`crates/protocol/src/lock/working_set.rs`).
