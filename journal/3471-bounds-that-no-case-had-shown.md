# Bounds that no case had shown

## The problem

A reading of 0.5.0 had found fixed times, sizes and lists that no test or case had met. Each was tried, and then mended or made a case.

| Bound | What the trial showed | Now |
|---|---|---|
| A pause has 1 s | A thread that reads 8 MB over a link of 400 kB/s spoilt an attempt in both of two runs. So does any census that takes a second, since two must agree | mended |
| A halt has 500 ms, and 16,384 threads | On 64 machines, `main` had "a thread that does not stand still" long before that many had printed, and no later attempt succeeded. Each look at the threads was quadratic | mended |
| Processors' features | Not tried on unlike processors, since all of ours are alike. The permission for AMX was already restored | refused with a reason |
| Notes of dismissal on NFS | With the tests' caching client, a note that had been looked for once stayed unseen, until its folders' attributes were asked for | mended, with no test |
| Six lists of file systems | GFS2 and OCFS2 were shared in one and a machine's own disk in another. ZFS and ramfs were local in some. None of those was mounted | one table |
| 32,768 views that became writable | The next `mprotect` gives `ENOMEM`, after two minutes of processor time | [a case](../tests/known_bugs/files/3_mprotect_of_the_32769th_mapped_file_gives_enomem) |

## How long a pause waits

| Option | Verdict |
|---|---|
| Always wait for the failure timeout | A thread in `recv` on another's socket never stands still. Each attempt would then hold all the rest for 5 s, or an hour |
| Double the wait after each failure | The same, a little later. And SIGTERM has no time for several attempts |
| Ask the kernel whether the request is still pending | A blocked worker on a busy machine often looks like that too |
| **Wait while there is a sign of progress** | Built, in `initiator/patience.rs` |

The first three were reasoned through, and not built. A sign is one more worker standing, or a worker's word that it waits only for nodes. The second without a sign must also span eight censuses, so it grows with the job's size and its links' latency.
A worker that gets no core for a second, on a machine whose warden and node do, still spoils the attempt.

## Halting

A bit for each thread's id replaces the search of the list, which has room for 65,536. The wait goes on while threads halt, or while one wants a core or a disk.
17,000 threads that had each printed a line, on 64 machines, then had five checkpoints of five attempts, with pauses of 1.4 to 2.2 s. In another run they lost `main`'s machine, and ran again after about 15 s.

No test has that many threads. Two such processes used up all 32,768 process ids of the machine, which would fail every test beside them.

## Processors

A missing instruction is at least loud. Worse is a signal frame that does not fit the new processor, as from one with AMX or protection keys to one without: Linux then restores only the registers of SSE. That was not shown, but is how its `sigreturn` is known to behave.
So each saved process has the instruction sets of its machine, and where `xsave` puts each part. They are compared before any file is put back.

That stops some jobs that would have gone on, such as one that moves to an older AVX-512 whose missing parts it never uses. Placing threads only on machines that can run them was not built.
