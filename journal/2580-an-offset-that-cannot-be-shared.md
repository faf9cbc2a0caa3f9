# An offset that cannot be shared

With `--host-index`, a script that has `exec 3<>table` shares that offset with the worker that its command starts. A worker that moves opens the file again. Three cases showed the script's next line landing on what the worker had written elsewhere.

| Option | Why it lost |
|---|---|
| Send each command the last offset of any rank that has left it | A command that is cut off never hears it |
| Have such a command move its descriptors to the files' ends | It cannot tell a table that `main` first uses elsewhere from a list that only the script reads. And if the job is still running, `main` then writes over the script's line |
| Go on only while the first command is a spare | It may leave at any later moment |

These were reasoned through. No message can mend it, since the script may go on at any moment without one.

**The rule.** A worker that has moved stops the job before it reads, writes or seeks by such an offset. Appending, `pread`, `pwrite`, asking for the offset and opening the file by name need none, and go on.
`LOCKCLOCK_TRUST_FILES=1` keeps the old behaviour, since a checkpoint on disk would otherwise be of no use. So the passing on of last offsets stays. It also serves a `main` that has written before its move and never again.

**What it costs.** Such a job used to survive the loss of its first machine, and now needs `>>`.
