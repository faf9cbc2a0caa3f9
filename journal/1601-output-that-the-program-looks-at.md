# Output that the program looks at

Under `restart`, a program with `> log` found `log` empty after `fflush`, and so did its child `wc -l log`. The output was waiting for a checkpoint.

| Option | Verdict |
|---|---|
| Stop the job at such a look | Lost: it strikes a program that only measures every file of its directory, and a child's look is not seen |
| Open the spool in the file's place | Lost: that keeps only three pieces, and no child would get it |
| Take a checkpoint first | Lost: a program that watches its log's size at each step would take one at each step |
| Show the output first, and log that as irreversible | Chosen |

A worker compares the inode of each name that it looks at with the output's, which costs one more `stat`. From a match on it compares the descriptors that it reads too. The initiator has every member flush, and shows what it holds.
It answers while it tries to pause the workers as well, since the asker cannot stand still. A look that finds nothing held costs one round, and bars nothing.

Starting a child was irreversible already, so showing the output then costs only the round. With `--rerun-children` the output stays held: a child that reads it could not be run twice.

## Output that another program waits for

A program that was driven through pipes took 5 s for each answer. To let its output flow would leave every `producer | program | consumer` unprotected. So it gets an early checkpoint instead, once it has taken all its input and has waited
20 ms, or ten times the last pause if that is longer. The wait doubles while no input comes, which bounds the cost for a program that computes meanwhile. A hundred answers now take under 45 s at a load of 90 on 32 cores, where they would take 500.
