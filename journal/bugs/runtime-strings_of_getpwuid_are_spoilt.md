# A program that cut a string of `getpwuid` got the cut one from every later call

- **Found by** an independent test of an earlier fix.
- **Showed as** `/` for root's home, after `dirname`.
- **Cause.** Each value was copied once, and never looked at again.
- **Fix.** A copy that has been changed is filled again. Equal strings are still one copy.
- **Test.** `tests/privileged/runtime/3_strings_of_getpwuid_are_one_copy_that_a_change_spoils_for_good`.
