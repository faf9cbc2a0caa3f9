# A death after an atomic or an initialiser within a section stopped the job, or spoilt the next

- **Found by** cases, and by records of jobs under faults.
- **Showed as** status 70 under `continue`, a lock that stayed locked after `--resume`, a count without its section, or a copy of a count that had been taken back.
- **Cause.** The change was saved at once, and guesses and a ledger tried to take it back.
- **Fix.** It is [part of its section](../2520-a-sections-atomics-belong-to-it.md), which is cut only once another worker has waited for it.
- **Test.** `tests/tests/faults/cuts.rs`, and `crates/sim/tests/scripted/cuts.rs`.
