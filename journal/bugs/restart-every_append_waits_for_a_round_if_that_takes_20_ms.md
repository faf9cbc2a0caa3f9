# Every append waited for a round of the wardens if that took 20 ms

- **Found by** an independent test of the fixes to going back. The claims of appends had brought it in.
- **Showed as** 37 lines a second.
- **Cause.** The gap between two claims included the round, so a flood was never seen as one.
- **Fix.** The gap runs from the moment that a claim is granted.
- **Test.** `a_flood_is_claimed_ahead_though_each_claim_takes_long` in `crates/cli/src/launch/restart/files/appends.rs`.
