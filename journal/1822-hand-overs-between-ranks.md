# 1822. Hand-overs between ranks

Rank 0 stored a word, and wrote to a pipe or made a file. Rank 1 noticed that, and found the old word. [Entry 1352](1352-file-locks-out-of-turn.md) had made only the kernel's locks publications.

| Question | Chosen | Not built |
|---|---|---|
| Publish, or stop? | Publish, if there is anything to pass on | Stop when two ranks use one channel. That misses files, and strikes ranks that only wake each other |
| How are the calls seen? | By stand-ins for libc's functions. A stream's go through a table of methods, whose three entries are replaced | By trapping system calls, which a Rust rank cannot, and which would cost each call of each thread some microseconds |
| And an open section? | Its writes stay in it | Saving it so far. A line to a log would then keep an exit from discarding the section |
| When does a reader ask its node? | When a word in the image says that pages have been taken from it, or one of its copies is stale | After every call, which would be a round trip for each `read` |
| Under `auto` too? | No. A rank that logs would write back all its locks at each line, and the user has asked for less | |

**The cost,** in µs for each of 5,000 calls on a file. These are single runs of the `quick` profile with two ranks, at a load of 98 on 32 cores, and the first is under `stop` and the second under `continue`.

| | Before | Now |
|---|---|---|
| `pread` | 0.4; 0.6 | 8.1; 4.5 |
| `pwrite`, by a rank that has never stored | 0.7; 3.3 | 8.1; 1.9 |
| `pwrite` after each store to a region | 16; 2.4 | 84; 236 |

With `continue` or `--data`, a rank that writes to a file at each step of a stencil now gives its whole field a second copy at each, unless that is scratch.

**Left:** the writes of an open section, which have a case in `tests/known_bugs`; a signal's handler as the receiver; and a flag in a mapped file.
