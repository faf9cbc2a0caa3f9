# `--resume` was refused on fewer or reordered machines

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** "every copy of a part of it is lost or damaged", though all were there.
- **Cause.** Machine *I* read `machine-I` and nothing else.
- **Fix.** Folders beyond the end of the host list are dealt round, and a machine that finds a single folder reads that whatever its number. They are emptied once their shares are in the new folders.
- **Test.** `a_job_is_resumed_on_fewer_machines_and_then_again` in `tests/tests/disk/checkpoints.rs`.
