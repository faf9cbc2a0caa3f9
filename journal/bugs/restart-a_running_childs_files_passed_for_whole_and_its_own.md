# A running child's files passed for whole, and for its own

- **Found by** reading what setting aside assumed.
- **Showed as** status 0, with another program's line gone from a list, or with half a table summed.
- **Cause.** A child's files were looked at only when its whole family had ended.
- **Fix.** Their closing is logged, and an older file that a child was cut short in must be written again before it is used ([2850](../2850-what-a-child-has-closed.md)).
- **Test.** `watched_children` in `tests/tests/revival`.
