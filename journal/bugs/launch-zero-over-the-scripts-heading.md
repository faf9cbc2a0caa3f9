# A zero that overwrote what the script had printed was lost

- **Found by** an independent test of the operator's tools.
- **Showed as** a heading that kept some of its old bytes, under `restart` or over ssh.
- **Cause.** The spool had zeroes in the place of the earlier text, and changes are found by comparing.
- **Fix.** It begins with the real bytes of that piece. A write to any earlier piece stops the job, as before. Only a file that its user may not read still gets zeroes.
- **Test.** `or_put_zeroes_into_its_scripts_heading` in `tests/tests/command/output_file.rs`.
