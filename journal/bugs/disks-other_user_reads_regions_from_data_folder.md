# Any user could read the regions in `--data`

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** a secret that another user found with `grep`.
- **Cause.** Folders and logs were made with the umask's modes.
- **Fix.** Folders are 700 and files 600. A folder or file of another user's is refused, and no symbolic link in a folder is followed.
- **Test.** `no_other_user_can_read_a_folder` in `tests/tests/disk/refusals.rs`.
