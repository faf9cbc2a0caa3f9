# A lock's first section

## The problem

As 256 nodes, a cold section of spread `records` [sent 10 packets](2922-saved-sections-on-real-machines.md). The first guess was bare acknowledgements, since two nodes there seldom talk.
That was wrong: 64 nodes at 6,000 sections a second send about one for every two sections.

So the messages were counted by kind, with `LOCKCLOCK_LOG=trace`. Two features had cancelled each other. A page is bound at its first use if a section faults on it while it is absent. But a node soon learns to fetch a new lock's own page ahead,
and then that page is never absent. So each record's first section was loose. It was written back, its page was bound with a notice, and the next user fetched it again.

## The choice

A node that fetches a new lock's page ahead proposes its binding in the same packet, under the conditions of any first use. The home binds it only if no node has a copy. Any binding is safe, so there is no new rule.

| 16 nodes, sections 2,000 to 10,000 of 20,000 locks; one run | Spread, before | After | Packed, before | After |
|---|---|---|---|---|
| Write-backs for a section | 0.65 | under 0.01 | 0.10 | 0.02 |
| Messages, with a node's to itself | 18.9 | 12.3 | 11.6 | 11.0 |

These are thousands of sections a second from a cold start, with `--workers 64 --skew 0.5 --on-failure continue`. The `quick` builds ran in turn, on a virtual machine of 32 EPYC cores.
The later one also has [the node's smaller savings](3101-a-busy-nodes-small-costs.md).

| | Before | After | Bytes for each changed, before | After |
|---|---|---|---|---|
| spread, 8 nodes, the first second | 78, 91, 91 | 100, 111, 114 | 5.4 | 4.4 |
| packed, the same | 108, 105, 108 | 106, 118, 123 | 4.4 | 4.35 |
| spread, 16 nodes with `--link 2ms,200M`, 3 s | 12.6, 12.7, 12.7 | 13.2, 13.4, 13.3 | 7.5 | 5.4 |

An earlier set of these runs is left out. The host took half of that machine's time, and both builds fell to a tenth. Its bytes told the same.

## What is left

- It helps once for each lock, and only where no node has the page yet. A table that `main` has initialised gains nothing.
- Each node still fetches a page when it first meets the lock, which is two packets. With 256 nodes and 20,000 locks that is five million meetings, so this does little for the run that raised the question. A grant would have to bring the binding and the page's other bytes.
- Locks that are taken at even distances gain less. Their pages are fetched as a row, before any is asked for, and 59% of first sections were still loose in the simulator. The first form of the test walked so, and failed.
