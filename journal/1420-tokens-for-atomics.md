# Tokens for atomics

Since entry [1310](1310-atomics-as-calls.md) a load was a plain one, and each change of a shared word stopped every thread of the job. The whole heap counts as shared. So six threads that each copied
their own `shared_ptr` 600 times had sent 3,760 interrupts after 25 s, and had not ended. The first case of a `volatile` counter did not end in 20 s.

Loads are calls in marked code, so they can pay too. That allows an ordinary protocol of one writer or many readers, for atomic accesses alone.

## Where does a word's value live?

A race-free program may use a word plainly before and after its atomic phase, and its neighbours at any time.

| Option | Result |
|---|---|
| In a table beside the pages, at a home | Not built. A plain store between two phases would leave the table stale |
| A token for each page, with operations sent to its holder | Not built. The holder's own workers change the word too, so each answer would wait for a publication of its page: four to six hops. And a flag that all read would share its token with the counter beside it |
| In its page. A token covers a range of bytes and carries none. With no token out, the page's home makes the access on its own copy | Chosen. A plain store gets there by an ordinary publication, and the home has no workers to publish for |

A served write sends no write notices. With them an access would take four hops, and all nodes would fetch the word's neighbours again, which are typically the program's other globals.
The asker takes the word's bytes as an unpublished write instead, and only a further access to the same word may overtake that. A served load gets the bytes with their old stamps, so that it cannot bury a plain store.

Homes serve only where unlocks run ahead. Elsewhere a home can die while the job goes on, and an access in doubt would need a receipt in the log and in each new copy of a shard. There the token moves.

## Counts

`tests/programs/threads/atomics/traffic.cpp`, six threads, `--nodes 4 --count-main --run-ahead --link 2ms,200M`. One run each, at a load of about 95 on 32 cores, so the seconds say little.

| Part | 0.3.1 | With tokens |
|---|---|---|
| `own 300`: each thread's own pointers and a `volatile` counter | no end in 25 s; 2,948 kB | 2.2 s; 109 kB |
| `tickets 50`: one counter, with a sleep after each | 7.7 s; 746 kB; 600 interrupts | 1.8 s; 139 kB; 291 of 300 served, and 98 round trips for the whole job |
| `reading 100000`: a word that all read, beside one that each changes once | 2.9 s; 112 kB | 1.2 s; 89 kB |

Without `--link`, `own 100000` sends 593 messages, which is no more than `own 300`.

What each later change gained by itself:

| Change | Before | After |
|---|---|---|
| Serving, against a token that moves (`tickets 300`; `--run-ahead` against `stop`, so the second also has backups) | 12,635 messages, 1,983 round trips | 2,874 and 371 |
| A token that only its own node recalls is widened. `shared_ptr` loads both counts as one word, and then changes one (`own 100000`, `stop`) | 329,081 tokens, and no end in 40 s | 18 tokens |
| An update counts as a synchronisation for the rule that two sleeps in a row publish (`tickets 300`; tags came in between the runs) | 12,990 messages | 2,874 |

## The time of one access

The aim was 25 ns, and it was not shown. No quiet machine was to be had. These are the lowest and highest of four runs at loads of 60 to 120, each the best of five loops.

| One thread, its own word | In a job | Natively, through the same thunk |
|---|---|---|
| Load on the heap | 14 to 39 ns | 2 ns |
| Addition on the heap | 63 to 95 ns | 9 ns |
| Store on the heap | 47 to 99 ns | 3 ns |
| Addition to a global on the page that has the GOT | 4 to 17 µs | 11 ns |

An update by a shortcut has two locked instructions: one marks the worker as busy, and the other is a compare-and-swap after a load. The first could go if the node used `membarrier`, and the second could be an `xadd`.

A page that holds the GOT or a copy relocation is always a private copy, so a word on it has no shortcut for updates. Neither has a word on a page that two workers of a node use, while they have any copy.
Linking marked programs with `-z now` and without copy relocations would remove that page.

Every other private copy is write-protected while updates have shortcuts, so the worker has nothing to flush when its token is recalled. The other way was to interrupt it, which a blocked or stopped worker cannot answer.

A release must also pass on what the services hold back, and the settings are found only by comparing about thirty values. So the first eight updates do all duties, and later ones look at a few flags.
That misses a plain store to libc's own variables, unless they were copied into the executable. [ATOMICS.md](../docs/reference/ATOMICS.md#what-does-not-work) says so.

At first an access without duties also left out those that follow a call. A check found that a thread then kept its old locale, time zone and handlers after it had acquired. Every access that may have acquired now follows them, loads too.

## What the simulator found

Its oracle is told the moment at which each access takes effect. Deducing the order from the results alone would be ambiguous for additions, and for stores of the same value.

| Found | Fix |
|---|---|
| Checkpoints lacked words that had changed while their page was never mapped for writing | The worker notes each update's page |
| After a machine with workers had died, its token was granted again, and the others went on without its changes until the job ended | Homes answer nothing in a new epoch until the job is settled, and not then if it is ending |
| A token that was returned unasked, as a job turns strict, had its home answer for ever that the asker was covered | The node first says that it is returning it |

Eleven planted bugs are caught by seeds, and four by stories. A sixteenth, which asked again for an access in doubt, was never caught and was removed: homes serve only where losing one ends the job, so seeds probably never have a new epoch there. That path is untested.

## What is left

- Ranks, strict jobs and jobs with `continue` still stand still, so runs and kept locks stay. The simulator already runs ranks with tokens. Their runtime lacks shortcuts for several threads.
  With `continue`, a publication could show a flag before its data and the node then die. So each access must be served and logged, with a receipt.
- A sequentially consistent fence still interrupts all workers.
- A spin lock that six threads hammer is served, and costs 149,000 messages under `--run-ahead` where a moving token costs 1,600 (`c11.c plain-unlock`). Whoever has the token finishes its rounds undisturbed.
- An access inside a section waits for a publication. With tags it need not, as one after the section does not.
- MKL is unknown code, so its job is strict, and still crawls. Its allocator has one spin lock that is given back by a plain store, so tokens would not help. Each thread needs its own globals, which is right only for a program that passes no handle of MKL's between threads.
