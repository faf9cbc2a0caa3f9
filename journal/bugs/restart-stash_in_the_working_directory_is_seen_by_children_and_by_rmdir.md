# A stash in the working directory is seen by children and by `rmdir`

- **Found by** an independent test of going back.
- **Showed as** a child's `find .` that counted one file more, and an `rmdir` that failed with `ENOTEMPTY`, with no failure at all.
- **Cause.** A stash was made in the job's first directory, and only the program's own listings hid it.
- **Fix.** It goes in `--data`, or as high up as its user may write, and in the job's own directories last. It is removed as soon as the job does something irreversible, such as starting a child. Under `--rerun-children`, a child that lists the stash's own directory still finds it.
- **Test.** `revival::large_files`.
