# An atomic count within a section outlived its dead holder

- **Found by** an independent test of failures.
- **Showed as** a list with a length of 1 and no entry, and status 0, after a rank was killed in its section under `continue`.
- **Cause.** An atomic's change is saved at once, and the rest of the section was discarded.
- **Fix.** The registry logs that the section is [cut](../1800-sections-that-are-cut.md). A death before the unlock stops the job, and nobody is granted the lock.
- **Test.** `faults/cuts.rs`, and `marked_atomics::no_store_outlives_its_dead_holder`.
