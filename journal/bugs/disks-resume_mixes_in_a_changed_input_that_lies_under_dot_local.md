# `--resume` mixed in a changed input that lay under `.local` or `.cache`

- **Found by** a model that tested the disks.
- **Showed as** status 0, with half of the work done by the old model.
- **Cause.** All of those folders counted as tools' own.
- **Fix.** A file that is read there is an input, except in the folders of known tools ([3204](../3204-premises-that-were-missed.md)).
- **Test.** `tests/privileged/disks/2_resume_mixes_in_a_changed_input_that_lies_under_dot_local`.
