# A rank's `fprintf` of a text in a region now and then wrote nothing

- **Found by** an independent test of ordinary programs.
- **Showed as** an empty report and status 0, while other ranks used an atomic on the text's page.
- **Cause.** libc hands a string that is longer than its buffer straight to the kernel. Its pages could be closed again after libc had looked for its end.
- **Fix.** A rank's text of 1 KB or more is composed in private memory first, for `vdprintf` too. To learn the length, any format with an `s` in it is now worked out twice.
- **Test.** `a_long_text_in_a_region_is_printed_whole` in `tests/tests/ranks.rs`.
