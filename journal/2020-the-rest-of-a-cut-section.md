# The rest of a cut section

[Entry 1800](1800-sections-that-are-cut.md) stops a job whose worker dies between an atomic's change and its unlock. A rank's orderly exit there still left the change without the rest.

## At an exit

The exit now saves the section so far, and bars its lock, so a robust mutex gives `EOWNERDEAD`. That is what one machine does. To stop the job would have struck programs that never look at the data again.

Two cases still discard the rest.

- With `--data`, a handler of `SIGTERM` that calls `exit` would leave half a section on the disk. Later jobs would be shown it, or could never take that lock.
- Under `stop`, an inner section that began after the cut is discarded and its lock granted, as the documents promise. A release of the outer lock would save its bytes too.

## After a resume

| Considered, and only the last built | |
|---|---|
| Refuse the folder, or bar the lock in it | Any ordinary stop of a job that counts within sections would make its data useless |
| Hold the change back until the unlock | Such jobs could deadlock with no fault |
| Let each rank list its old values, and put back those whose words still have the new ones | Another rank's saved store of the same value, as to a flag, would be lost |
| One ledger for all ranks, under the lock that orders their atomic changes | **Chosen** |

The ledger is a region, so the disk's format is the same. An entry is saved in one release with its change, and its receipt in one release with the section. The first rank of a later job to ask for a region takes back what has no receipt.

Another rank may have loaded the value and saved what followed from it. That is not taken back. Nor is a change on top of which a later one stands: the section's lock does not guard such a word.

Four ranks that each made 150 sections of three atomics took 4.8 and 5.8 s, against 5.1 and 5.6 s before, on a loaded machine. Killed at random and resumed 40 times, their lists were always whole. Without the ledger the first kill broke one.
