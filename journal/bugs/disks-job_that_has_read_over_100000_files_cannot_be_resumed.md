# A job that had read over 100,000 files could not be resumed

- **Found by** a model that tested the disks.
- **Showed as** status 70 at every resume.
- **Cause.** The list of inputs has a limit, beyond which nothing could be compared.
- **Fix.** For further files their folders are kept, and a file there that has changed since the checkpoint has the resume refused ([3204](../3204-premises-that-were-missed.md)).
- **Test.** `only_anothers_change_after_the_mark_counts` in `crates/warden/src/files/folders.rs` tests the comparison. The case of 101,000 files passed, but took 52 s and is not kept.
