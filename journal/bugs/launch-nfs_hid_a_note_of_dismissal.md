# NFS hid a note of dismissal

- **Found by** a model that read the code.
- **Showed as** a file that stayed missing on the tests' caching client, after one look in vain. No job under Slurm was run so.
- **Cause.** A task looks for its note every 2 s, and an NFS client remembers a missing name for up to a minute.
- **Fix.** Each look first asks the server for the attributes of the note's folders.
- **Test.** None. The same calls by hand then found the file.
