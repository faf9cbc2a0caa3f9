# An input that keeps growing is never hashed

- **Found by** an independent test of going back.
- **Showed as** a result from changed bytes, with status 0. The job followed a large file, and another program changed it between the samples.
- **Cause.** The hashing was given up as soon as the file grew.
- **Fix.** It goes on, for the bytes that the file had at its first reading. A change that comes before the hashing, or to a file of over 4 GB, is still missed, and has its case.
- **Test.** `an_input_is_hashed_though_it_grows_meanwhile` in `crates/cli/src/launch/restart/files/recorder/tests.rs`.
