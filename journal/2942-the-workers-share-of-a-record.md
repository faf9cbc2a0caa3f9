# The worker's share of a record's section

## The question

Which part of a worker's processor time in `bench records` could go? Six workers of `--nodes 2 --workers 8 --locks 2000 --skew 0.5 --on-failure continue` were sampled for 3 s, in the `quick` profile, on a machine with three times as many busy processes as cores. So they slept in each wait.

| Of the workers' samples | % |
|---|---|
| Task switches: two sleeps, and being put off the core by the node that they have woken | 25 |
| The rest of those sleeps and wake-ups | about 10 |
| The kernel's part of the windows' faults, without the return from the handler | 11 |
| Their handler: translation's check 1.4, the stretch 1, binding 3, the call that finds the window 4.8 | 13 |
| Planning and finishing the two calls | about 13 |
| Encoding and decoding | 6 |

Packed records take no twin and no comparison of a page. A section takes about three faults, all in `memmove`: two loads of the record and one store. Each stretch ends at that function's return.

## What could go, and why nothing did

- **Two of the three faults, or 16%,** if a stretch followed calls and returns. [2730](2730-windows.md) says why it must not.
- **One system call of each fault,** which asks whether the code can still be read: under 1.4%.
- **The switches** are gone where workers wait by yielding, as the 64 of the usual run do.

The rest has no peak, and that run is bound by [its nodes' threads](2732-a-busy-nodes-cores.md). So nothing was changed.

A rank that has ever had a second thread also pays two `mprotect` calls for each copy that it compares, in every call. In `hot` with two workers that was 30% of such a rank's time. Rank 0 of `bench` is one, for its meter. That is still so.
