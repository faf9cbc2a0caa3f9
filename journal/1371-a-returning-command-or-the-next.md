# A returning command, or the next of a loop

With `--host-index`, a killed command's loop went on, and its next command was taken into the running job. That job's total was 13 and not 4, with status 0. [1190](1190-jobs-that-follow-each-other.md) had given this up.

| Option | Verdict |
|---|---|
| `--rejoin`, and a refusal of any other command | Lost. The contract says that the same command rejoins |
| Give a returning machine the directory and variables of its first command | Lost. The first job is then right, but that machine's third command meets the others' second |
| Refuse a command whose circumstances differ | Lost, as in 1190: its loop runs on |
| Compare a command with the *same machine's* last, and have it wait if they differ | Chosen |

The objections of 1190 were to comparing machines with each other. One machine's two commands differ only in what the loop changes, and in a login's variables. A variable that is missing from that list costs a rejoin, and the
message names it and the remedy.

A knock at the ports cannot tell when to stop waiting, since the next job listens there at once. So the waiting command takes its own port, and learns whether the others have formed: wardens' beats say so, and nodes are asked as for `status`.

**Left.** Commands that differ in nothing but a pipe's or a file's contents are the same command. A command that is killed before its job has formed is replaced by the next.
