# A neighbour's stray stores made a rank panic

- **Found by** repeating the suites under load, in one run of two.
- **Showed as** a failure of `a_worker_that_scribbles_on_its_ring_brings_down_only_itself`.
- **Cause.** The scribblers overwrite the bounds of the node's tripwires. Rank 0 made addresses of those, which overflowed.
- **Fix.** The bounds are cut to the address space as they are read.
- **Test.** `stray_bounds_stay_within_the_address_space` in `crates/sys/src/image/tripwires.rs`.
