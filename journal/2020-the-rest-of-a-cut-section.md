# The rest of a cut section

[Entry 1800](1800-sections-that-are-cut.md) stops a job whose worker dies between an atomic's change and its unlock. A rank's orderly exit there still left the change without the rest.

## At an exit

The exit now saves the section so far, and bars its lock, so a robust mutex gives `EOWNERDEAD`. That is what one machine does. To stop the job would have struck programs that never look at the data again.

Two cases still discard the rest.

- With `--data`, a handler of `SIGTERM` that calls `exit` would leave half a section on the disk. Later jobs would be shown it, or could never take that lock.
- Under `stop`, an inner section that began after the cut is discarded and its lock granted, as the documents promise. A release of the outer lock would save its bytes too.
