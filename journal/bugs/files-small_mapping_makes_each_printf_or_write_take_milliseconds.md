# Beside a small mapping each `printf` or `write` took milliseconds

- **Found by** an independent test of mapped files.
- **Showed as** 16 minutes for what had taken 0.3 s.
- **Cause.** Every sign took several sections and a pass, and in a strict job every call that printed was one.
- **Fix.** A sign that follows no store makes no call, and a strict job's buffered output is [parked](../1830-tripwires.md#output-of-a-strict-job) until it would leave natively.
- **Test.** `a_strict_jobs_buffered_lines_keep_their_order_and_follow_their_stores` in `tests/tests/threads/mapped_signs.rs`.
