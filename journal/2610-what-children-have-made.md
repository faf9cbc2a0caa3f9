# What children have made

**The problem.** Going back left children's files where they were ([2601](2601-watching-children.md)). A program that runs a tool only if its file is missing then read half a table, and ended with 0.

| Option | Verdict |
|---|---|
| Stop if a child has left anything | It ends each job that fails while Devito compiles. Not built |
| **Set aside what a child has made under a free name** | Built. Later children, as with `cat p*.su`, miss it too |
| The same for a file that it has begun by appending | No. Several jobs' tools share such logs, and their lines would go aside with it |
| Stop at a look for an older name that a child has replaced | It strikes a program that only asks whether its output exists, and then replaces it. Not built |
| **Show such a name's past until a child changes it again** | Built. The past ends at a lock or a child because others may have changed things. Here nobody else has |

Things are set aside only once the log says that all is put back. The program may have renamed or changed a child's file, and undoing that brings it back first. An attempt that was begun again would otherwise miss it.

**What went wrong.** A file that differs in each run, such as one with a process id, stayed aside for ever, and a test of `--resume` found that folder. It now goes when a child makes that name afresh, which would have erased it in place too.

**A file that both have changed.** `subprocess.run(tool, stdout=open(name, "w"))` stopped a job that 0.4.0 took back: the program has made the file, so only the tally could explain its bytes.

| Option | Verdict |
|---|---|
| Tally a child's writes | A round trip for each. Not built |
| Excuse any file that a child has inherited | `system` passes on every descriptor without `O_CLOEXEC`, so a rival's writes to the job's tables would pass. Only standard output and error count, and no log |
| Rename the file aside | An older file would lose its inode, and whoever has it open would follow it. Not built |
| **Copy it aside, empty it, and go on as usual** | Built, for a file whose old bytes are all in the log and that the tally has failed to explain. It costs one copy |

**What is left.** A new log that a child inherits with `O_APPEND` still stops the job. A child's own look at an older file finds what its first run has left.

**Two cases, both open.** Each showed in three runs of three, and each control passed in three.

| Case | Now | 0.4.0 |
|---|---|---|
| A child makes a list only if it is missing, and another program appends a line while that child runs | The line is in no file, and the status is 0 | The line stays |
| A child renews an older table only if it is out of date | Half a table is summed, and the status is 0 | The same |

So setting aside has brought in a loss. "Which would have erased it in place too" is false of `O_EXCL`, and of a child that looks first: it makes the name afresh only because the file was moved. A file that a child begins by appending is safe.

That rule is gone again: a thing leaves the folder only if its bytes are elsewhere. The line now survives there, and the job names the folder, but the list still lacks it, so the case stays open.
A file that differs in each run stays aside once more. The test that had found that folder wrote its own cue, a process id, from the child. It now asserts that the folder holds that id alone, and that all else is as natively. Appending the cue instead was judged weaker.
