# 2962. A job outlives its command, and `attach` takes its place

**The problem.** Over ssh the command was the one machine whose loss ended a job. [Entry 2834](2834-logins-and-small-machines.md) left this, since output must be held, and it must be known how much the dead command had shown.

| For | Chosen | Lost |
|---|---|---|
| Who lives on | The wardens. A new head logs in again, and its streams replace theirs | A daemon beside the command: simpler, but it dies with the login node, which is the loss that matters |
| Where output waits | In the manifest, as it does for a slow reader. So it outlives `main`'s machine too | A file on the initiator's machine |
| How much was shown | The head writes two counts to a local file, before and after each write | The wardens' count alone is a round trip behind, and whoever kills a command has often just read a line from it |
| Telling an end from a loss | The head says `Quit` first | The end of the connection meant both |
| A head whose machine has crashed | It gives way after 5 s of silence, but only if another asks | To detach after a short silence: an outage that heals would cost the user the command |
| The rest of the input | The job stops if the program waits for it | To go on with `attach`'s: its `/dev/null` would be a false end |

A warden cannot tell its own connection's loss from the head's. It need not: a head that lives has the others shun it, and a detached warden that is no member exits.
That was not enough where the path is only cut, since ssh then waits for ten minutes, and an existing case showed it. So beats say who hears the head, and a warden that alone does not exits as before.

**The price.** SIGKILL to the command no longer ends such a job. Machines that were out of the job are not tried again by the new head, since it cannot know which had been drained.
