# The first machine copies held output, and an overwritten file, twice for every machine of the job

- **Found by** an independent test of `restart`.
- **Showed as** the title says. Under `restart`, the program prints much between two checkpoints, or opens an earlier result with `"w"`. No fault is needed. - **What is seen:** on 20 machines, 48 MB make one warden take 1.7 to 2.0 GB, either way; on 3 machines, 0.4 GB at most. The script judges by that peak, and does not run a machine out of memory. By the same rule, on 256 machines the usual 64 MB of held output take 32 GB, and overwriting a file of 500 MB takes 250 GB. The next initiator would meet the same.
- **Cause.** `State::handle_note` in `crates/protocol/src/restart/state.rs` clones an `Undo` note for each member, and `Initiator::ask` clones `Propose`, whose manifest has the output. `Network::carry` then encodes each clone whole. None of it is in the memory budget, and the cloning is done under the lock that heartbeats need. It is a lead of LEADS.md.
- **Fix.** The copies of a note share its bytes, and each is encoded piece by piece as it is sent.
- **Test.** `tests/privileged/restart/2_first_machine_copies_output_and_old_file_bytes_for_every_machine`.
