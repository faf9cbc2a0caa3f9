# An input that was delivered while a child ran can change unnoticed

- **Found by** an independent test of going back.
- **Showed as** the next job's answer, with status 0.
- **Cause.** A file whose times fell within children's was taken for theirs.
- **Fix.** The job still goes back, but stops if it is about to read such a file that differs and has not been made again.
- **Test.** `revival::childrens_inputs`.
