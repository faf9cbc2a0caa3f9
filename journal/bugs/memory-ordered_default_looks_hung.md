# By default, ordinary jobs on a slow link gave no result

- **Found by** timing the benchmarks ([813](../813-what-the-ordered-default-costs.md)).
- **Showed as** no result in 100 s from `survey` and `solver`, and none ever from a thread that scatters its stores over more than 256 MB.
- **Cause.** After each synchronisation a thread asked the arbiter for its pages again, copied each, and had every machine acknowledge its showing twice.
- **Fix.** Nodes keep pages, and only those that may read one are told. A page that nobody else may read needs no copy. Those jobs still take three to six times as long as unordered ([900](../900-pages-that-nodes-keep.md)).
- **Test.** `threads_that_share_nothing_with_other_nodes_seldom_ask_or_interrupt_those` and the others in `tests/tests/threads/kept_pages.rs`.
