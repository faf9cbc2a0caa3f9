# Opening what earlier releases stored

0.3.1 refused the folders of 0.3.0. And this release still called its format 13, though it writes records that 0.3.1 cannot decode, such as a dealing by cores. 0.3.1 would have called those folders damaged. So it is now 14.

Formats 11 and 13 differ only in a run's forerunners and in fields of the registry. Pages, locks and the choice of their shards are the same.

| Option | Verdict |
|---|---|
| A command that converts the folders | Not built. It is a step on every machine, and needs room for a second copy |
| Rewrite each segment when it is opened | Not built. A segment names the length of the one before, so two would have to change at once. And a start that is then refused would have changed the disk |
| Append new records to the old segment | Not built. The old release would take them for damage, and overwrite that folder from the others |
| Read each segment in its own format, and go on in a new one | Chosen |

The migration is one truncation of a torn end, and one file that appears whole. Both come only after the census has allowed the job to start. Each node migrates by itself, so a crash that leaves some old and some new does no harm.

Two traps:

- The old segment's end may be only in the page cache, if its job was killed. The new one names that end, so the old one is synced first.
- A compaction that the old release had begun is finished in the new segment. Removing "all earlier segments" would then remove its first half. The log now keeps all from the segment in which the compaction began.

The simulator gives all segments the header of format 13 before every other run, so its kills and power cuts strike migrations too. The archives in `tests/stored` were written by builds of `9e87268f` and `46954ceb`.

## Checkpoints

One is an image of a build's processes, so nothing can convert it. It was refused as of "another build". Old labels have no release, but they have the protocol's version, which names it. New ones have the release.
