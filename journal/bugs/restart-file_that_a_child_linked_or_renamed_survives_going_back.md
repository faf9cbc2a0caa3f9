# A file that a child has renamed or linked survives going back, so a result is filed twice or the job fails

- **Found by** an independent test of the fixes to going back.
- **Showed as** the title says. A child's `mv` filed a result twice, and its `ln` failed with "File exists".
- **Cause.** A file was taken for a child's only by its inode's time of birth.
- **Fix.** A rename or a link during a child's time counts too, and so does any file with several links.
- **Test.** `nor_is_what_a_child_has_drafted_linked_or_moved` in `tests/tests/restart.rs`.
