# The tests of profiles depended on an idle machine

- **Found by** reading them, after one had failed on a machine that was short of processor time.
- **Showed as** nothing yet. A thread that is really late earns advice that the tests forbade, and a stall in any other row can outweigh the planted one.
- **Cause.** The tests' own. They asserted on shares of the wall time.
- **Fix.** They check what no delay can change: the planted row's counts and bytes, the least time that the link or a sleep takes, the rows' order and their sum. Advice is required whenever the rows call for it, and forbidden whenever they do not. Its rules, and those by which time is moved between rows, have unit tests.
- **Test.** `tests/tests/command/profile.rs`, and the unit tests in `crates/cli/src/launch/profile` and `crates/node/src/profile`.
