# Renaming without a copy

The undo log holds states, so a file that lost its name was copied into it whole, also by `rename`. A result of over 1 GB that was published in that way kept the job from going back, though no byte had changed.

**The rule.** A renamed file is still copied while the machine's part of the log stays under 768 MB. A copy is the sturdier way: it serves if another program takes the result away, or if the files come from a backup.
Beyond that the log has only a `Record::Uncopied`, and the file itself is renamed back.

| Since then | Going back |
|---|---|
| any machine has overwritten or cut it, under any name | puts those pieces back: each piece in the log now names its inode |
| the job has given the old name to another file | leaves that file's records out |
| another program has removed it, moved it or put a copy in its place | stops before it changes anything |
| it cannot be given its old name | stops, and has not removed it |

A machine records each piece of such a file once, whatever names it has had, and none beyond its old length.

**Options that lost.** Never to copy would have turned jobs that go back today into ones that stop. To refuse any change after the rename would have needed the same records, and mended less.
To trust the file's time and length would miss a write in the same tick of the clock.

**What is left.** What another program or a child writes into such a file stays, as in any file that the job has not overwritten whole.
A thread that empties a name by `O_TRUNC`, in the moment in which another renames such a file to it, is noticed only while the file is shorter than it was.

**Cost.** Eight bytes more for each piece, an `fstat` for each, and two more locks in the warden for each write. Between 768 MB and 1 GB, a renamed file that another program takes away now stops the job.
