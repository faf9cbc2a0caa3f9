# A child's files, or another job's

With `--rerun-children`, going back removed a directory that the program had made with all that it held, so that a child would not find half of its own earlier work. Other jobs' results went too.

Nothing on a file says which process made it. Tracing children would need a filter that they keep for life, and sparing everything would have a child append to its log twice. So there are two steps.

1. **Times.** The log has when a worker starts a child, and when it has reaped its last and no orphan runs. What was made, renamed or linked at any other time is no child's, and stays where it is.
2. **No removal.** The rest is moved to a folder in the working directory. A file is removed from there only if the job has made one that begins with the same bytes, or has itself removed the name.
   A name that is made again while a child runs, and is gone again, was a draft or a lock: inotify sees that, and such a file does not go back.
   At the job's end the rest goes back if its place is free. Otherwise the job names the folder.

**Cost.** A second round of the wardens for each child. A file that a child writes differently each time, or under a random name, is left behind where it used to vanish.

**What is left.** Another job's file that was made while a child ran is missing from its place until this job ends. A file server whose clock is over 50 ms off can make a child's file pass for another's, so that it stays.
