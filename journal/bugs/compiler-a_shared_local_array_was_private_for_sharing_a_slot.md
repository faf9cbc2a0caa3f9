# A shared local array was taken for private if it shared its place in the frame

- **Found by** a model that tested the wrappers.
- **Showed as** about 290 of 300 counts in a histogram under `critical`, with status 0.
- **Cause.** Such a variable has no name in the RTL. It was private unless a *`volatile`* operand of its function was lent, which suits only `volatile` accesses.
- **Fix.** For posting it is private only if the function lends none of its variables.
- **Test.** `a_shared_local_array_is_not_private_for_sharing_its_place_in_the_frame`.
- **Cost.** None in the yardsticks.
