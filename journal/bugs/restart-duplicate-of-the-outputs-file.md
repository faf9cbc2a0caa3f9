# A failure ended a job that had once written to a duplicate of its output's file

- **Found by** an independent test of `restart`.
- **Showed as** a stop with 70 after `> out 3>&1`, since the file was "not as long as it was".
- **Cause.** Descriptor 3 led past the held output to the real file, which the command lengthens too.
- **Fix.** Workers get a duplicate of their own standard output under that number. What they write there now waits for its checkpoint. That needs `kcmp`, without which nothing has changed.
- **Test.** `though_it_overwrites_the_scripts_heading_or_writes_to_the_scripts_duplicate` in `tests/tests/command/output_file.rs`.
- **Then.** An independent test found that this made the duplicate a socket for several ranks, which `/dev/fd/3` cannot open. It is now replaced only by a spool (`several_ranks_can_open_the_scripts_duplicate_by_name`), so a failure still stops several ranks that have written to one.
