# One clock

`CLOCK_MONOTONIC` counts from a machine's boot. So a deadline that `main` had set was days off for a thread on another machine, and for `main` itself after a restart.
`--nodes` never shows that.

There are now two steps between the kernel's clock and the program's.

1. **The process's clock** (`crates/sys/src/clock.rs`) is the kernel's, plus a lead that changes only when a copy of the process goes on from a checkpoint. It then continues from where it
   stood, plus what the wall clock says has passed, if that is not negative. Every `Deadline` of the runtime's is on this clock, so a timed wait keeps its length with no further care.
2. **The program's clock** (`crates/preload/src/base/clock.rs`) is `main`'s process's. A thread measures its lead by three RPCs when it first needs it, and again after ten seconds
   or a restart. It keeps the old lead if the round trips allow that one, so on `main`'s machine it stays zero. A reading is never earlier than the thread's last.

A sleep until a moment goes to the kernel as a span. A moment would be wrong if a checkpoint fell between converting it and making the call.

| Not built | Why |
|---|---|
| Derive it from the wall clock | That is right only where something keeps the machines' wall clocks in step |
| A time namespace for each worker | It needs a privilege, and its lead cannot be changed |
| Measure at each thread's start | Most threads never read the clock, and each caller costs `main`'s process a deputy |

**Cost.** Three round trips in ten seconds for a thread that uses the clock. Two threads' readings can be out of order by up to half a round trip.
