# A failed `rename` of a folder onto a symbolic link stopped going back

- **Found by** an independent test of going back.
- **Showed as** status 70, for a file behind the link that was said to be missing.
- **Cause.** `save_both` looked at the new name of each entry through the link, and so logged another folder's files.
- **Fix.** Those names are logged as free. To log nothing would miss a rename that succeeds because another thread has just removed the link.
- **Test.** `a_folders_failed_rename_onto_a_link_is_gone_back_over` in `tests/tests/restart.rs`.
