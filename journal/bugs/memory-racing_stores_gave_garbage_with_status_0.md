# A race that one machine forgives gave garbage, with status 0

- **Found by** running public seismic codes. Three of twelve add to one image from all threads, with no atomic.
- **Showed as** an error of 189 to 607%, where one machine had 0.15% at most, and nothing was said.
- **Cause.** Two nodes' diffs of one word are merged byte by byte.
- **Fix.** The merge proves the race, names the variable and stops the job ([2540](../2540-finding-races-as-diffs-are-merged.md)).
- **Test.** `tests/tests/races.rs`, and the stories of `crates/sim/tests/scripted/data_races.rs`.
