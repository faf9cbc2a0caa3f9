# Going back reads a large input of which a part has been edited, although its time shows the change

- **Found by** an independent test of the fixes to going back.
- **Showed as** the title says. 100 KB of a model of 16 MB were changed for the next job, and this one printed that model's result.
- **Cause.** An input with a new time was compared by 64 samples.
- **Fix.** A new time passes only by a hash of the whole file, also for one that was open at the checkpoint. Inputs are read twice for that, and one of over 4 GB must keep its time ([930](../930-inputs-by-name-and-by-listing.md)).
- **Test.** `but_not_with_a_change_between_its_samples` in `tests/tests/restart.rs`.
