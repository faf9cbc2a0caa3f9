# Threads that spin

`while (!done);` never ended, and nothing said why. With atomics working there are far more such loops, since an atomic load is
a plain one, and libraries spin a little before they sleep.

## Noticing it

| Option | Why not, or why |
|---|---|
| Trap `pause` | Most loops written by hand have none |
| Decode the loop around a sampled address, and look for stores | It must follow calls, and a search through an array has no stores either |
| Compare all registers between samples (kept) | A thread that is in exactly the same state twice is getting nowhere, whatever its code looks like |

Only the last was built. Its known miss is a loop that counts its turns. Samples in libc are ignored, since a loop that copies a file returns
from `read` with the same registers each time. A loop around `sched_yield` is seen from the system call instead.

The timer counts the thread's processor time, so it does not interrupt sleeps. Its signal is the one that glibc keeps for
`pthread_cancel`, which programs can neither block nor await. `SIGSYS` is ours already, but two of those can merge into one, and the
one that was lost might be a system call.

## Helping it

A thread that is found spinning is shown the news, which costs one message to its node, and publishes its own writes, which may be
what the other side is spinning for. Two threads that hand a flag back and forth ten times now finish in 0.16 s, start included. So the warning is
left for a loop that has lasted three seconds. It must also have been seen 200 times, since on an overloaded machine that very test once earned the warning.

I also had every second sleep in a row publish. A test of the warning about late publishing mutexes then failed, because its threads
wait for files in a loop of sleeps and rely on that publishing nothing. The rule was wrong, not the test: a thread that sleeps between
sections should not pay for writing them all back. A sleep now publishes only after an atomic instruction.

## Futex waits that end for nothing

libstdc++ skips a wake if a plain load shows no waiters, and the store before it may be a release store that is not yet published.
The waiter would sleep for ever. So a futex wait returns after 250 ms, as the manual allows, and its caller looks again. The price is that
a deadlock among futexes is not reported.
