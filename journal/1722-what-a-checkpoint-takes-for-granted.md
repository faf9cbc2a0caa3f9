# What a checkpoint takes for granted

## The problem

A resumed job is the old process. If its user has corrected the script, or gives `SHOT=2`, it prints the old answer with status 0. That is what a native run would do, but not what the command says.

## Files

| Option | Verdict |
|---|---|
| Hash what the arguments name, in the label | An argument may name the job's output, or a log. Only what the job has read and never written is an input |
| Keep every file that has been read | Python reads thousands, each machine has its own, and a finished input may be replaced on purpose |
| Keep the readings in the undo log | Going back would then compare them too, and an edit of the script would end a running job at its next failure |
| Keep, in the manifest, what arguments name and the user's own Python modules, and compare only at `--resume` | Chosen |

A source that is gone is no obstacle: nobody is misled, and staged inputs do vanish.

## Variables

| Option | Verdict |
|---|---|
| Compare all | Every login and allocation has its own, and each site has more than any list |
| Record calls of `getenv` | Exact for C, but Python copies all of `environ` |
| Compare those whose names are in the program, its scripts or its arguments, but for a list of the session's own | Chosen |

This is a guess that errs towards a refusal, which names the variable. It misses a name that is computed, or that only a library has.
At first any occurrence counted, and a changed `CC` stopped every program, for the "GCC" in its comment section. So a name of up to three letters must stand alone.

## Written files

A backup's undo log knows nothing of later jobs, so each written file's version is kept. A mark on the files would need extended attributes, and would not survive a copy.
A file of over 256 KB is compared by samples, and is refused if only its time differs: hashing all of it would not fit in the time that SIGTERM leaves.
