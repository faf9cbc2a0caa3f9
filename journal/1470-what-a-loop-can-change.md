# What a loop can change between two commands

[1371](1371-a-returning-command-or-the-next.md) left one wrong answer. Each machine ran `for shot in 1 10; do echo $shot >shot; lockclock run --host-index I ...; done`, and one's command was killed.
Its successor was the same to the letter, rejoined, and gave the first job a total of 13 and not 4. The rank had not yet read the file when it was killed.

| Option | Verdict |
|---|---|
| Compare a digest of what a rank has read, when it reads that again | `restart` does so already, and stops the job. It cannot see a file that had not been read |
| Stop, or leave the job, when a rank on a returned machine reads a file that changed while the machine was away | Lost. Nobody knows the old contents, so it strikes a boot script that copies the same inputs again. And a machine that returns as a spare reads nothing, yet has spent a turn of its loop: its third command meets the others' second |
| Refuse a command that has its predecessor's parent | Lost. So has a loop that retries one command, and a user's shell |
| Compare every nearby file with what it was at the last command's start | Lost by itself. A job that overwrites the results of its last run could never be rejoined |
| The same, for files that changed only while this machine had no command | Chosen |

So the decision is made before joining, as in 1371. A command samples the files that its arguments and variables name, and the nearest 2,000 of its directory, reading at most 16 MB. Under `restart` it adds each file that its workers read. It touches its record five times a second, so
the record's time says when it died. A loop runs only between two commands, which excuses a file that changed earlier, or changes again while the next command waits. Growth at the end is a log's.
A pipe is copied with `tee`, which takes nothing out of it.

The first version sampled the logs of `--data` too. A node writes those in place, so one that was killed between a write and the next touch of the record left a file that had changed once and for all,
and its machine never rejoined. `chaos --blackouts` hung so once in CI, and 14 times of 14 when 14 runs shared a directory. The nodes' folders are now left out.
Then 3 of the 14 still hung: beyond the 16 MB a file was known by its time alone, so a log's growth counted. Such a file now has a hash of its last 4 KB.

**What it costs.** A command waits instead of rejoining if someone has edited a nearby file, or the job has rewritten an old file once on a shared disk, in just that gap. The gap begins at the last touch, so it includes a killed rank's own last 200 ms. It names the file and the remedy, and the job is not harmed.

**Left.** A file that nothing names, that is not nearby and that had not been seen to be read; or one that is new or has only grown. That remains a known bug, with the reason why no stop is harmless.
