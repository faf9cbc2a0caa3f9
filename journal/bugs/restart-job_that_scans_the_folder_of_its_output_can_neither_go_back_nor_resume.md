# A job that scans the folder of its output can neither go back nor be resumed

- **Found by** an independent test of `restart`.
- **Showed as** status 70 at any failure, for a program that calls `os.path.isfile` on each name beside its log.
- **Cause.** Any `stat` or `access` of that file showed the held output, which is irreversible.
- **Fix.** `stat` adds the held bytes to the length, and shows nothing ([1761](../1761-gathering-held-output.md)).
- **Test.** `output_file::though_the_program_has_measured_it_since_the_checkpoint`.
