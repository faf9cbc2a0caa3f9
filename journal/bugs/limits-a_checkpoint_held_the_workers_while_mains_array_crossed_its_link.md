# A checkpoint held the workers while `main`'s array crossed its link

- **Found by** a model that tested the limits of size.
- **Showed as** a pause of 20 s for 550 MB on a slow link, and of 77 s for the 63 GB `survey` on 64 machines.
- **Cause.** A draft had one round, and left out every page that a worker could write. In the large run the node also spilled those pages during the pause, and the warden fetched each back.
- **Fix.** Workers close their pages at each cut, rounds follow until the pause would be short, and spreading rests during a cut. See [3450](../3450-drafting-in-rounds.md).
- **Test.** `tests/privileged/limits/2_checkpoint_holds_the_workers_…`, whose pause is now 0.06 s, and the simulator's stories in `pressure.rs` and `spills.rs`.
- **Cost.** One more cut for each round, and a fault for each 16 MB that a worker writes again after a cut.
