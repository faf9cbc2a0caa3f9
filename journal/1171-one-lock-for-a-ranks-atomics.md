# One lock for a rank's atomics, in every mode

Only one thread of a rank stands still while a change is published, so its others agree on the order of two changes only if those are made one at a time.
A job that outlives its workers still had a lock for each word. A wait for [held-back bytes](710-writes-that-are-held-back.md) under the one lock would keep their holder from its next atomic, and so from its unlock.

Nobody now waits in that way under the lock.

| Who might | Now |
|---|---|
| The atomic itself | It waits for its operands first. It looks again once it has the lock, and gives that up if any is held back. Bytes that are held back even later were stored in a race with it, and it finds their old values |
| Another thread of the rank, whose wait would keep the worker from its next call | The driver begins no such wait while the worker holds the lock. That hung jobs before too, when the wait began while all other ranks stood still |

The option that lost was a second lock, around the publication alone. A rank whose stores are ordered shows them before it asks for any lock, so its change would have been out too soon.

## What it costs

With `continue` or `--data`, atomics on different words no longer overlap, as in the other modes. That was not measured. A rank that is stopped within one holds up all others' atomics.
