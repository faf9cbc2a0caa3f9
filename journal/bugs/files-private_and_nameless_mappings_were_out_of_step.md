# Private and nameless mappings were out of step with their files

- **Found by** reading the code for what it admits.
- **Showed as** an old byte in a private mapping for writing after `pwrite`, and in another program that had opened a file before the job removed and mapped it.
- **Cause.** A private copy was read once. Any file without a name counted as scratch.
- **Fix.** [Entry 2790](../2790-private-mappings-follow-their-files.md).
- **Test.** `mapped_privately.c`, in `threads/mapped_files.rs`.
