# A section that counted its progress needed quadratic time

- **Found by** a model that tested failures.
- **Showed as** 3.2 s for 400 traces under `continue`, and five minutes for 4,000, where each trace was followed by an inner unlock or an atomic.
- **Cause.** Each hand-over and each release turned every unreleased page into a set, to find that the nodes knew it already. The node walked them too, to see whether any had an atomic's bytes.
- **Fix.** While bytes are held back, the worker notes the pages that change, and looks only at those and their neighbours. The node keeps a count ([3242](../3242-each-dimension-of-a-section.md)).
- **Test.** `long_sections::a_hand_over_looks_only_at_the_pages_that_have_changed` in the simulator; `threads::long_sections`.
- **Cost.** None for a section that holds nothing back.
