# One full machine put every checkpoint off

- **Found by** a model that tested the limits of size.
- **Showed as** two pauses of 24 s whose attempts were then abandoned, in a job that filled under a sixth of its machines.
- **Cause.** The holders of second copies were fixed for an incarnation, and an attempt was refused if one had no room. A warden with nothing to spare could not even pass its pages on.
- **Fix.** Holders are chosen for each checkpoint by their room, and pages that are passed on count against no budget. See [3451](../3451-holders-by-room.md).
- **Test.** `tests/privileged/limits/2_one_machine_that_main_fills_…`, and the simulator's `pages_that_change_between_rounds_…`, with the planted bug `FullMachineHoldsCopies`.
- **Cost.** A share that moves is sent whole once.
