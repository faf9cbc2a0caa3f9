# A clock across a file

**Problem.** Nodes pass the latest reading of the monotonic clock on with their messages. A file that two machines share carries none, so a thread that polled for a name could read a time 15 ms
before one that was read before the name was made. There are three shapes, and each has a test in `tests/privileged/runtime`:

1. `main` reads and makes the file, and a thread whose clock is behind polls.
2. A thread whose clock is ahead reads and makes the file, and `main` polls.
3. One thread polls, and another reads the clock once it has taken a mutex from that one. Nobody had listed this, and it showed in one run of six. It decided the design.

**Chosen.** Two rules.

- No thread's clock is ahead of `main`'s. It takes the least lead that its measurements allow, and gives up 0.01% for drift. A reading waits for as long as it gives up, or a sleep would seem short.
  A thread under the same kernel and time namespace as `main` has the exact lead.
- A call that may bring news raises a count at its node. The counts are a vector clock that rides ahead of messages. A thread that finds them raised asks `main` once before its next reading.
  `main`'s own news only raises the latest reading.

| Not built | Why |
|---|---|
| The looker waits out the width of its measurement, as in Spanner | It misses shape 3. The width is at least a round trip, so to ask `main` costs no more |
| The looker passes on an upper bound of the time | Every thread that reads a file would have to measure `main`'s clock, in programs that never read it |
| One count for all nodes | The second of two concurrent looks does not raise it |
| The writer waits until every clock has passed its reading | A loop of `write` and `clock_gettime` would take a round trip a turn |
| A fixed allowance for drift | A reading that arrives with a message sets the clock forward, and uses the allowance up |

**Cost.** None on one machine, for `main`, or for a thread that reads no clock. Any other pays a round trip for its first reading after a read of a file or a look at a name, be that its own or one that its node has heard of.
Loops of readings, and of writes to a file and readings, pay none. Reads of inputs that have not changed could be excused, but only by trusting the file server's clock.
