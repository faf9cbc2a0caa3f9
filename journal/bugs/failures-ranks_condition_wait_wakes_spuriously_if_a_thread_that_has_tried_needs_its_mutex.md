# A rank's condition wait returns with no signal, if another of its threads holds a mutex that it has tried and needs the waiter's too

- **Found by** an independent test of ranks with several threads.
- **Showed as** the title says. Ranks under `stop`, no fault. `main` holds a mutex and waits once, with no loop. Meanwhile a second thread has taken another mutex by a try, and asks for `main`'s. In the control it takes both by waiting.
- **Cause.** A worker makes one call at a time, so the second thread could not take the mutex during a real wait. The runtime unlocked and locked again instead.
- **Fix.** Such a wait is made in steps. The worker joins the queue and unlocks, lets the other thread make its calls, and then sleeps there.
- **Test.** `a_thread_that_has_tried_and_needs_the_mutex_wakes_no_waiter` and `a_waiter_wakes_while_a_thread_that_has_tried_keeps_its_mutex` in `tests/tests/ranks.rs`.
