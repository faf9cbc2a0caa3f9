# A rank found a closed standard input empty

- **Found by** an independent test of the limits that the documents admitted.
- **Showed as** a `read` that gave 0 under `<&-`, where natively it fails.
- **Cause.** Rust opens `/dev/null` in the place of a closed stream, and only a threads program closed that again.
- **Fix.** The node closes it for the first rank, or under `restart` the library does. The other ranks never have the job's input, and keep an empty one.
- **Test.** `a_closed_standard_input_is_closed_in_the_first_rank` in `tests/tests/ranks/unwatched.rs`.
