# Ranks that share cores get the same addresses

## The problem

On a cluster's machine, 128 workers share four cores with four nodes. There a section cost 73 µs of processor time, 60% of it
in the workers, and their profile was flat. Functions of a few instructions, such as `__errno_location`, had 2% each. So the cost was not the
work but the cold start: each worker runs for some microseconds, and then 31 others do.

All run the same code, but address randomisation puts it elsewhere in each, and a processor's predictions go by address.

## Tried

`taskset -c 0-3 lockclock bench records --nodes 4 --workers 128 --layout spread --skew 0.5`, runs of 2 s in turn, in
thousands of sections a second:

| | |
|---|---|
| random addresses | 47, 47, 54, 41, 52, 54 |
| under `setarch -R` | 67, 69 |
| later: only the workers' addresses fixed | 57, 65 |
| and libc's heap for them instead of mimalloc ([58](58-fresh-huge-pages.md)) | 70, 74 |

Only the gain was measured. That the predictors are its cause is an inference: nothing else about a worker changes.

Before and after all of this, with a smaller index for locks of one page (772d7f9): 41, 50 and 38 against 72, 73 and 70.
Thin link-time optimisation with one code unit adds a steady 7% (77, 78, 75). It is left off, since every test binary
would pay for it at each build.

## The price

Randomisation makes a bug harder to exploit. So it is turned off only for ranks that outnumber the cores, never for
nodes, which face the network, and not with `--random-addresses`. Where a container refuses, ranks start as before.
Forking the ranks from one process would keep one random layout for each node, but a rank is any program, and would
have to cooperate. That was not built.
