# 3201. Whatever was read stays a premise

## The problem

`--resume` compared inputs with exceptions: not one that was read again, hidden, younger than the job, touched, or beyond the first 1,000. Reading the code showed two more: none was noted after a child had run, and a large file without a hash passed by its samples.
A job that had ended compared nothing at all.

## A stopped job

Each file of the user's is a premise until a checkpoint sees that it has other bytes. Then others are changing it while the job runs, as they may natively.

The exception for reread inputs had come from a control file that its user edits between two runs. Nothing tells that from a corrected model, so one of the two tests had to go. A refusal by name loses nothing, and a mixed image does, so the control file now needs `LOCKCLOCK_TRUST_FILES=1`.

The limit is 100,000 files for one member, beyond which the resume is refused and not silently unchecked. A checkpoint still looks at only 1,000 of them, in turns, so its pause is no longer. To miss a change there can only cause a refusal. Each costs the manifest about 150 bytes and its name.

## A finished job

At an exit with 0 the members give their files and premises once more (`Order::Account`). The next command has them compared (`Order::Review`). To run anew is what a native command does, so it is always right, and every doubt goes that way:
a grown input, one that changed while the job ran, a listed folder with other names, a name that was looked for in vain, and a job whose children nobody watched.

To run anew, the members give the end up for the start by `Order::Rewind`, and vote again. Nothing is removed: the start is written over the end, in a later incarnation.

| Wrong guess | What showed it |
|---|---|
| A look's time of modification should count | A test that touches its gate again was refused. Only kinds and lengths count |
| Workers tell of their variables when they leave | `exit` ends a job without that. They now tell of new ones before they next write, or exit |
| An input is known by the file that its name leads to | To turn a link to a corrected model passed. The name that the program gave is a premise too |
| An inherited file is recorded as read | It is not, so a finished job kept its answer to `3<parameters`. What the first command was given is kept |

## Not done

Output that goes to another file or to a pipe is not printed again, since a new batch job always has another file. The count of shown bytes cannot fall, so it goes on from the first run.
