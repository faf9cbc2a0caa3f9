# A listing shows what is there

[930](930-inputs-by-name-and-by-listing.md) had a repeated listing leave out what others had added. That is removed. An independent test got four wrong answers from it, each of which no run without lockclock could give.

| The program | Was shown |
|---|---|
| waits until no `*.part` is left | a delivery that had been renamed under neither name |
| sees its producer's lock gone, and lists | a folder without the last file |
| sees `done` in one thread, and lists in another | the same |
| is told on standard input that all have come, and lists | the same |

**Why no rule can do.** Take two programs that list a folder and then sleep. *A* goes on with what it saw. *B* goes on with what it saw too, if it has learnt just before the listing that the producer is done, and otherwise begins again.
*B* may learn that from the clock, from a file that it has mapped, or by `flock`, and may keep it in memory where *A* keeps anything else. So up to the failure the two can make the same calls with the same results.
A file is added, the producer ends, and the job goes back. At the repeated listing the warden cannot tell *A* from *B*, and has three choices.

| Choice | *A* | *B* |
|---|---|---|
| leave the file out | right | wrong, in a way that no native run is |
| stop | stopped with a reason | stopped, as is every job that waits for a delivery, or lists a folder in which others write |
| show the file | the answer of a native run that had begun later | right |

Only giving the program all its old answers again, clocks and the order of its threads included, would serve both. That is deterministic replay, which lockclock does not do.
The third choice is the only one whose answers a native run could always have given, so it is taken. The same argument holds for a name that was looked for in vain: *A* looks for an optional input, and *B* for `stop`.
[1361](1361-showing-the-past.md) has since replaced this.

**Cost.** None. Listings and `stat` no longer ask the warden. The undo log has lost a kind of record.
