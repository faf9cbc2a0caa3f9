# Claims that another program wins

The undo log has a change before it is made. If another program took the name in between, going back undid that program's change. The gap is a round of the wardens, and a whole failure timeout if one of them has just died.

**The rule.** A call that takes or frees a name, and fails if it comes second, is an *attempt*. No other call relies on its records until it has succeeded, so they can be withdrawn.

| The call | Who withdraws its records |
|---|---|
| has failed with `EEXIST`, `ENOENT` or the like | its warden, by one more record, before the program hears of the failure |
| was still waiting for its records, or for that one, when the incarnation ended | every member of the next, since that warden names it in its first report |

**Cost.** One message to the warden for each such call, which is not answered. A second round if it fails after it had needed a first.

**What is left.** If the machine that is lost is the caller's own, and its records had got out, nobody knows whether the call was made: an empty claim looks the same whoever made it.
Stopping for that doubt would end many jobs that make folders and rename files all the time and have no rival. Making the file under another name first, to log its inode, would show other programs names that the program never used,
and does nothing for `mkdir` or `unlink`. The gap is now one round on one machine, and has a case in `tests/known_bugs`.
