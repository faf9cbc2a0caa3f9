# Gates on a file server

**The part on renames and removals was wrong, and has been undone** ([3263](3263-a-rename-stays-one-request.md)).

[2582](2582-late-calls-are-fenced-or-stop-the-job.md) stopped the job if a silent machine had a call by name under way on NFS. A job that writes and renames a file for each shot was ended by one loss of power in two to five.

**What NFS allows.** A request names a directory by its handle, and an entry by its name. A client sends it again for ever. Version 3 has no session, and a client of version 4 whose lease has run out makes a new one, and goes on.
So a request can be refused for just two reasons: one of its handles is stale, or a name is missing or taken. A way through the bin is resolved by the client, and is in no request.

**The rule.** Each request has one end in a *gate*, which going back empties and removes before it looks at any file.

| Call | Requests | Why a late one fails |
|---|---|---|
| `open` that makes a file, `symlink`, `mknod` | Make it in the gate, link it to its name, remove it there | The gate's handle is stale, and so is that of a file with no name |
| `rename` | Into the gate, and out to the new name | The gate's handle |
| `unlink`, `rmdir` | Into the gate, and remove it there | The same |
| `chmod` and times of a file | Open it by `O_PATH`, look at the lease, and change it by that | The file has been replaced by a copy, as for a write |

A gate for new files is made in their folder and then moved, so that they inherit that folder's group and default ACL.
A file's name in a gate says where it is going. So whoever removes a bin, for any reason, completes the rename and loses nothing.

| Option | Why it lost |
|---|---|
| Send a creation's end at once, and keep the stop | It leaves a request and a round for each call. That is done for the calls which have no gate |
| Take a late creation for harmless | It leaves an empty `shot.part` or a stale lock after the job has renamed or removed its own |
| Wait for the machine's lease at the server | The client sends its request again after that |
| Rename a new file out of the gate | The descriptor would have its name for free, but it replaces a rival's file |
| Rename by a link first, so that one name always exists | Two programs could both win a task that is claimed by a rename |
| Put a half-made rename back, and not forward | It needs the old name too, which a new delivery may have by then |

These were reasoned through, and not built.

**Numbers.** The client of the imitation can now hold any one request until the job has ended without its machine. A small program makes 51, and each was held in turn: every job ended with 0 and the native files.
My first harness hung in three of those. SIGSTOP had gone to a thread that waited for the client, so the machine was never frozen.
Of 112 jobs that wrote and renamed 240 files and lost a machine at a random moment, all ended with the native files.

**Cost.** A new file takes four more requests, and a rename or a removal one more, or three if another program might race for it. The first call in each folder after a checkpoint takes about three more. One machine's renames take turns.
Between the steps of a rename the file has neither name, and a watcher sees two moves. Another program that looks for the old name and then for the new can miss both, as it can through a client's cache.

**The job's own threads must not.** My first version let them: one that waited for `part` to go, and then opened `shot`, found nothing, with no failure at all. Now a thread that misses a name waits for the renames from it, by a token that renamers and seekers each share among themselves.
To keep the token for all names during the call would have had every rename and lookup of the job take turns. A rank has no tokens, and waits only for its own machine's warden. A listing waits for nothing.

**What is left.** `mkdir` and `link` name only the user's handles, and a client hides an open file by a rename of its own. Those still stop the job. None of this has run on a real server, and the simulator has no files.
