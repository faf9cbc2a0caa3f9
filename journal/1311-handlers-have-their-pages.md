# A handler has its pages, as its thread does

In a strict job a handler's store was exempt from having its page, and so could be mixed with another thread's. Entry [1173](1173-handlers-that-ask-for-their-pages.md) dropped the exemption and put it back, for want of an argument that nobody waits for ever.
Ranks are now never strict, which removes its first objection.

| Danger | Answer |
|---|---|
| The handler returns with a page to a call that waits. A checkpoint bars the alarm, and an exit blocks it, so neither could have the page ceded | Such a handler has no rest: it shows its stores and cedes before it returns. Beneath a system call it keeps its rest, since there both can cede |
| It has interrupted a call that it cannot adjourn | Only then does it stay exempt. The runtime holds handlers off around the calls that it nests |
| It keeps ceding the page that its thread has just got | It first waits for that thread's fault, so its time grows to the period, and the timer is postponed |

`racing_handler.c` races 150 stores with a timer's, while `main` sleeps, joins, waits or stores.

| Build | Runs with a torn word |
|---|---|
| 0.3.1 | 7 of 8 |
| Handlers ask for their pages | 1 of 8 |
| And none runs during a showing | 0 of 120 |

The middle row was a surprise, and 1173's one line would have left it. Signals were deferred during a showing's publication, and so were delivered exactly between that and the ceding. The handler then stored to a page that it still had,
and the page went to another thread with that store unshown.

Not built: to keep the rest, and make checkpoints and exits wait for it. Its gain would be under a storm of signals from outside, where each handler that stores above a wait now pays for a showing.
