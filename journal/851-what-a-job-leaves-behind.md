# What a job leaves behind: children, and unread input

Over ssh and under `restart` the job's streams travel in messages, so the command waited for every child that had its output open, and read all of its input at once.

**Children.** A second after the program's end, the far end says farewell and replaces itself by a small sender, which frees its ports and its folder. The head hands the connection to a process that shows what comes.
Nothing is read ahead of a message there, so no byte is lost in that. Dropping the children's output would have been simpler, but a `sort` behind `popen` would have lost its result.

A child that has the input's pipe open is waited for until the input is complete, since it would take the command's going for the end.
Most have merely inherited it, so if none reads within 10 s, a small process is left to hold the pipe open and the command returns.

ssh must outlive the command for this, so it no longer dies with its parent. A command that is killed still ends the job, since the far end sees its input close.

Under `restart` the program's end may yet be undone. A warden therefore keeps the children until the end is agreed, and kills them if the job goes back or is stopped.

**Input.** Reading only on demand would need to see every way of reading, in children too. Instead a file is read without moving its offset, and a pipe's first piece is copied by `tee` and not taken.
The far end knows how much of its own pipe has been emptied. When that is all of the first piece, the command reads on as before. At the end it takes just what the program has read.

**Cost.** Up to 20 ms after the first piece of a pipe. A program that takes more than that piece and less than all still swallows what was read ahead.
