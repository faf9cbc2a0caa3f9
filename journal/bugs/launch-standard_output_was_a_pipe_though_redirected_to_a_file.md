# Standard output was a pipe though it was redirected to a file

- **Showed as** a filter that wrote another format under `restart`, and as children's long lines that were torn.
- **Fix.** Workers get the file, or one in memory that stands in for it ([1373](../1373-output-that-stays-a-file.md)).
- **Tests.** `tests/tests/command/output_file.rs`.
