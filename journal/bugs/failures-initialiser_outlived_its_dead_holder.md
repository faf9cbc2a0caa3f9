# What a `pthread_once` wrote within a section outlived its dead holder

- **Found by** an independent test of failures.
- **Showed as** accounts with 90 of 100, and status 0, after a thread died in a transfer whose first half an initialiser had made.
- **Cause.** An initialiser is saved when it ends, and the rest of the section was discarded.
- **Fix.** It is part of its section, and is discarded with that. If it must be saved sooner, the section is [cut](../1800-sections-that-are-cut.md).
- **Test.** `faults/cuts.rs`, and `discarded::so_does_any_other`.
