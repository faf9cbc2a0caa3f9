# 3202. A script that has ended just before SIGTERM

A scheduler signals every process, and may reach a script's child first. If the script ignores that failure and ends with 0, the last checkpoint would keep half-done work. So each child that had had children was in doubt for 2 s.
Without `--rerun-children` the checkpoint before is barred, so that doubt cost all the job's work: at one preemption in ten for a script every 20 s.

| Option | Verdict |
|---|---|
| See how the grandchildren have ended | No way was found without privileges. Children do not load the library, and `perf`'s records of exits have no status |
| A process of ours that the signal would reach first | The order differs between schedulers |
| Keep the checkpoint, behind an option | The requeued script would still fail |
| Clear any child that has ended with 0 | An existing test has one that handles the signal and ends with 0 |
| A shorter doubt for the weakest case | Chosen |

The weakest case is status 0 from a child that neither handles nor blocks the signal. Had the signal reached it, it would have died. So it has run to its end between two `kill`s of one sweep, which are normally microseconds apart. That is now in doubt for 0.1 s.
It is a judgement, and not a proof: a sweep that stalls for longer just there is believed. A job with `--rerun-children` keeps the 2 s, which cost it only one interval.

A preemption that kills a running child still loses a job without that option, since what the child has done is unknown. The guide's table now says so.
