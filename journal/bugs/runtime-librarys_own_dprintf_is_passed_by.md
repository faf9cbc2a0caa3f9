# A library's own function named `dprintf` was passed by

- **Found by** an independent test of the changes to mappings and printing.
- **Showed as** log lines that were missing, with status 0.
- **Cause.** Ours came before it, to compose a rank's long texts.
- **Fix.** That is undone. Such a text in a plain `dprintf` is a known bug.
- **Test.** `tests/privileged/runtime/3_librarys_own_dprintf_is_passed_by`.
