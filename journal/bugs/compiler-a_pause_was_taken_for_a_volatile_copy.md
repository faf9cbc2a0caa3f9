# Each `_mm_pause` was taken for a `volatile` copy

- **Found by** a model that tested the wrappers.
- **Showed as** pauses of a tenth of a second that had not ended after 30 s.
- **Cause.** GCC prints it as `rep nop`, and its RTL stores to a `mem/v`.
- **Fix.** Only `rep movs` and `rep stos` are copies.
- **Test.** `a_pause_is_no_access`.
- **Cost.** None.
