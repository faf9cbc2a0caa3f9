# Ids and users after going back

**The process id.** A rank that had never asked for its id took its new one, but a threads program always kept the first. Now the log says whether any thread has asked, ended ones included. If none has, all take the id of `main`'s new process.
If one has, they keep the old one, and its entry in `/proc` is their own, as a rank's already was.

What stays is that another program cannot use an id from before the failure.

- *No fix exists.* That program's `kill` goes to its own kernel, so a process with that id must exist there. On another machine the id may be a stranger's, and asking for one takes a privilege ([853](853-numbers-that-cannot-be-kept.md)).
- *No harmless stop exists.* The id leaves as digits in a file or a command line. `tool 4711` is the same call whether 4711 is the id or a shot's number, and a job that runs a tool for each shot comes to that number sooner or later.
  Stopping every job that has asked would stop all that use Python's `logging` or `tempfile`.

**A change of user.** The program hung at its next write, since the warden takes no connection from another user. Or going back took its files for a stranger's.
A change of user, group, root or mounts is now logged as irreversible before it is made. The job runs on as it does natively, and a failure stops it with that reason, before any file is touched. A call that leaves the ids as they are does not count.

Refusing the call itself was the other option. It would end jobs in which nothing fails, and gain nothing.

**A second reading** found that the argument against a fix holds only for a sender outside the job. The `kill` of the job's own child could be translated.
