# Gathering held output

Under `restart` two things depend on where output has got to: a look at the file that takes it, and a child that prints on another machine than `main`'s.
Both now ask the initiator, which has every member flush. It answers while it tries to pause the workers too, since the asker cannot stand still.

## A look at the file

| Option | Verdict |
|---|---|
| Stop the job | Lost. It strikes a program that measures every file of its directory, and a child's look is not seen |
| Open the spool in the file's place | Lost. That keeps only three pieces, and no child would get it |
| Take a checkpoint first | Lost. One may be put off for good, and a program that watches its log would take one at each step |
| Show the output first, and log that as irreversible | Chosen |

A worker compares the inode of each name that it looks at with the output's, which costs one more `stat`. From a match on it compares the descriptors that it reads too. A look that finds nothing held bars nothing.
Starting a child was irreversible already, so the output is shown then too. With `--rerun-children` it stays held.

At first `stat` showed the output too. A program that asks of each name in its folder whether it is a file could then never go back. So the initiator now only counts what it holds, and the worker adds that to the length.
A `stat` still shows the output if earlier output has been overwritten or cut.

## A child's order

| Option | Verdict |
|---|---|
| Give the child a stand-in, and carry its bytes to `main` | Lost. A child that outlasts its thread would lose its output |
| Gather before the child starts, and after each wait | Chosen |

It costs two rounds for each child, and each waits for a checkpoint that is being stored. A job whose children all run on `main`'s machine and print to a pipe makes neither.
