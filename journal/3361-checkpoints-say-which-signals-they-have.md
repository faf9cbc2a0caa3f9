# A checkpoint says which signals it has

Every warden keeps a user's signal, in case `main` moves to it. Each decided by its own loop of 50 ms which checkpoint had it, so two could disagree. One drain in five then gave a signal twice or never.

| Option | Why not, or why |
|---|---|
| Count each signal's deliveries | A newcomer has missed the earlier ones, so its count differs |
| Number them at the head | A job without a head has none |
| **A random id for each signal that a command takes** | Chosen. Without a head, a sending has one id for each command that it has reached, and any of them matches |

The warden that passes a signal on enters it in a ledger, and logs that after each cut. The worker's next warden begins from those records.
They are in the undo log and not in the manifest, since the initiator then has no part in it. Entries are repeated at later cuts, up to 256, so a spare needs no word of what has been saved, and that message is gone.
Signals that went straight to a worker keep the old rule, since their own warden has always named the checkpoint.
