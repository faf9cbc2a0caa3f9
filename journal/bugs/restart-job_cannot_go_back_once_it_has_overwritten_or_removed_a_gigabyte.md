# A job cannot go back once it has overwritten or removed a gigabyte

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A job opened an output of 1,100 MB with `"w"`, and a failure then stopped it with 70.
- **Cause.** Old bytes were copied into every warden's memory, up to 1 GB.
- **Fix.** Beyond 128 MB they go to a file on the same disk, and holes take no room ([1702](../1702-stashes.md)). `tests/tests/revival/large_files.rs` tests that too.
- **Test.** `tests/privileged/restart/1_job_cannot_go_back_once_it_has_overwritten_or_removed_a_gigabyte`.
