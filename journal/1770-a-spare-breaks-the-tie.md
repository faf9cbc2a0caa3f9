# A spare breaks the tie

## The problem

Under `restart`, three machines lose one and go on as two. The lost one comes back as a spare. When another fails, two of the three machines are up and have all of the checkpoint, yet the job ended: the incarnation's majority was both members.

## The options

| | |
|---|---|
| Go back as soon as a spare offers itself | Ends a healthy job that has run a child or used a socket since its checkpoint. |
| Take a checkpoint after which no worker runs, and go back to that | Nothing is left to undo, but going back can still harm a healthy job. Its file locks are free for a moment, an open input may change meanwhile, and its processes get new ids. A job whose checkpoints are put off never gets its spare. |
| Count a majority of the host list | A warden that starts again has forgotten its votes, so two successors could be chosen. Five machines could no longer lose three in turn. |
| Change Raft's members while the job runs | Raft runs only after a failure. It would have to run always, for one entry. |
| **A fixed extra seat in Raft, which a spare fills** | Chosen. The workers are not disturbed, and nothing is sent but a field in the beats. |

## Why the spare needs no copies

Two members each hold every share, the manifest and the undo log, unless `--copies` is 1 or memory is short. Only the vote was missing. Output is shown only when every member has the commit, so any one member knows the last checkpoint.
A lease needs a majority of the members, so it has run out once half of them have not heard its holder.

## What it does not do

The spare must be back before the second failure. If one of two members dies with no witness, the other cannot tell that from an outage in which its colleague has seated one.
An odd number of members has no seat to fill, so three members and two spares cannot lose two members at once. With two copies they would lose a share anyway.
