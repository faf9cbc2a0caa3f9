# Handlers that ask for their pages

A handler's store is exempt from having its page alone, and so can be torn with another thread's ([911](911-what-handlers-still-lack.md)). The plainest cure was tried: in `Driver::begin`, a fault of a handler on the
thread that takes interrupts is no longer exempt. That is one line.

| Trial, each made once | Result |
|---|---|
| The known bug's case | Right |
| The 64 tests of threads whose names speak of handlers, timers or signals | All pass |
| A timer of 100 µs whose handler shares a page with another thread | Ends, in 0.4 s where it took 0.2 s |

So the livelock of [810](810-one-writer-at-a-time.md) did not come back there. The change was still not kept, since it breaks the argument for why nobody waits for ever, and that has not been made anew.

- A handler that returns to a wait during a rest would keep its page while its thread sleeps. A thread's alarm ends that. A rank has none, so after a storm of signals it could sleep at a barrier with a page that another needs.
- A handler that has interrupted the runtime's own work cannot show its stores, and must do so if it is refused a page.

Neither was tested, nor were ranks or `restart`. The next attempt should keep the exemption in ranks, and wherever `handlers::may_call` is false.
