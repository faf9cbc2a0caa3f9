# A hand-over could return before every node knew what it held back

- **Found by** an independent reading of held-back writes. It was never seen in a run.
- **Showed as** nothing. A reader on that node could have found stale bytes, just after a change of the view.
- **Cause.** On entering an epoch a node sends its workers' lists again. A node's answer to that was taken for its answer to a later change.
- **Fix.** Answers are counted for each node.
- **Test.** `each_message_needs_an_answer_of_its_own` in `crates/protocol/src/node/agent/held_back.rs`.
