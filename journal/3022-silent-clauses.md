# The clauses that went wrong in silence, and had no case

[2695](2695-a-second-reading.md) left these. Each was tried with a program.

| Clause | Found | Now |
|---|---|---|
| A rank's `exit_group` in assembly | Real. After 100 sections on a page, a store there was lost with status 0 | The rank counts as dead |
| `_exit` in a rank that has loaded the library by `dlopen` | It lost nothing | Stale |
| A plugin of a rank that is not linked with `-llockclock` | Real: three additions gave 2 | `dlopen` is rebound, and the job stops |
| Code that is rewritten before the first region | Not tried without the fix | `mprotect` is remembered until then, and the job stops |
| Code from a raw `mmap`; a needed library's constructor | Real | A case |
| Monotonic clocks | Real. A link that is flooded during the measurement set the clock back by 15 ms | A case |
| A store within one tick of the job's own write to a mapped file | Not tried | Left. It needs a process that cannot be seen storing, between the job's write and its look at the time |

**The raw exit.** Thirty earlier jobs had lost nothing, and nor did our first forty. It takes a page whose private copy outlasts an unlock, and a thread whose calls are not trapped.
To keep no copy between sections would cost each rank a fault for each section. To stop at every unannounced end would strike a rank that has only passed barriers. So a rank shows its node whether it has copies outside a section, and only then is such an end a death.

**A folder that is overwritten in place.** [2521](2521-a-copy-of-a-data-folder.md) knew a copy by its log's birth, which overwriting keeps. The other folders cannot expose it: the write was on two disks, one is lost, and a third sync for each unlock is too dear.
But the folder itself can. No job changes its `.lock`, so that file's time of change is now part of the birth. And a log that was last changed over 2 s after it was written has been copied with its times.
`chmod` and `chown` look the same. That matters only after a kill and with the other copy lost, and `--repair` then opens the data.

What is left is a rollback that leaves all times plausible: a snapshot, or a log alone that is overwritten without its times.
