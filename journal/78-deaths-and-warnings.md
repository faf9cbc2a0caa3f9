# Saying what happened, and no more

## A death that nobody mentioned

With `--on-failure continue`, a thread of an ordinary program crashed, `pthread_join` returned `EOWNERDEAD` to a caller that
did not look, and the job printed 75 for 100 with status 0 and nothing on standard error. Only `--report` had the death.

The tests missed it because every program that they killed was written to survive, and they judged its answer. None was
written without a thought of deaths, and none asked that a death which the job survived be mentioned.

A launcher sees its own nodes' processes end, so it could have spoken from that. But the launcher of a lost machine is lost
too, and the others do not know which workers ran there. The registry does, and it already tells every node of every death. That
fact now carries the node and the cause, and the first launcher that is left says it. The price is a new format for `--data`.

## Advice that was a guess

Every segmentation fault under `auto` ended with the advice to try `release`, whatever its cause. That is gone.

The warning about a mutex that begins to publish came whenever anyone had ever unlocked it with unlocked writes in hand, however
long ago those were published. Under `--cache` it came for any mutex at all, once a sweep had forgotten one such. The tests
asked only that it came when it should, and never that it stayed away.

A warning that is given exactly when a read was stale would have to follow reads, which cost nothing only because they are not
followed. So the warning now states a fact that the node can know: a worker unlocked this mutex, and the writes that it then had
are *still* unpublished now that the mutex meets a condition variable. `two_uses.c`, which counts under a mutex in one phase and
waits on it in the next, no longer earns it. The public programs that earned it were not run again.

It still does not come for a mutex that never meets a condition variable, nor when the writer has published in between. Warning
of every unlock with unlocked writes in hand would cover those, and would come for nearly every program.
