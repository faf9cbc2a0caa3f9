# `--resume` with the machines in another order moves a thread away from its local files, without a word

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** the title says. The program writes a file on its machine's own disk, and has it closed at the checkpoint. The job is stopped, and resumed with the same machines in another order, as a scheduler's host file may list them. - **Seen:** `main` now runs on another machine, where `fopen("a")` makes a second file. Each has half of the steps. The job prints "50 steps, sum 3775" for "100 steps, sum 5050", and exits with 0.
- **Cause.** `Manifest::savers` holds places in the host list, and `choose_runners` in `protocol/src/restart/custody.rs` gives each share to whichever machine now has that place. The `Survey` finds a member with the file's disks, and `check_written` finds the file there, so nothing objects.
- **Fix.** A checkpoint names each saver's disks too, and a share goes to the machine that has those.
- **Test.** `a_share_stays_with_its_savers_disks_when_the_machines_come_in_another_order` in `crates/protocol/src/restart/custody.rs`.
