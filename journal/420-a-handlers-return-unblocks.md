# A handler's return unblocks too

## The problem

A signal for the whole program is pending in `main`'s process. Its sender offers it to each thread, and a thread that unblocks it later takes it from there. But the kernel also blocks a signal
while its handler runs, and nobody looked when that ended. So a second signal stayed pending, and the job hung.

`e59f6b9` had each thread remember what it had unblocked, and accept offers of that. It still hung if the thread had been created with the signal open, or if the handler sent the signal itself. `any_signal.c` now has both cases.

## The options

1. **Remember the whole mask that holds outside handlers.** A thread that never leaves its handler would then swallow a signal that another could take.
2. **Look at every return.** That is an errand for each signal. With a timer that is faster than a round trip, the program never runs again.
3. **Look at a return only if an offer has been refused meanwhile,** or the thread has sent the signal itself. This was built. It is one word of bits.

A handler returns by a system call, which is trapped already, so the runtime needed no hook.

## Its relative

`sigprocmask` had a race. It looked first and unblocked afterwards, so an offer in between was refused, and never made again. Both now unblock first.

`sigsuspend` cannot, since the handler would run before the wait. It looks again for as long as offers were refused during its last look. That leaves a gap of some microseconds, where there was one of a round trip.
