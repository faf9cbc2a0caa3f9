# Scattered stores

## The problem

A worker whose [stores are ordered](810-one-writer-at-a-time.md) showed them at 1,024 copies, after 64 ms of computing, and soon after another wanted a page. Each time it gave up all its pages.
That suits a sweep. But a hash table or a transposition comes back to its pages, so nearly every store was a fault.

## The design

Higher limits for all would have made a sweep use more memory, and keep a page that it shares with its neighbour for longer. So the worker remembers which pages it has ceded since the program last synchronised.
Each that it has to ask for again earns room for four more copies, up to 65,536, and a grace of four times as long as its fault took. Neither the timer nor a reminder has the stores shown during the grace.
A call, a system call that may wait, or being found spinning still does.

Threads that scatter into one array then tend to run one after another, since one that has been refused waits with no page, while the other earns its grace.

These are single runs, at a load of 60 to 140 on 32 cores.

| | Unordered | Before | Now |
|---|---|---|---|
| Two threads, 50 million stores each to a table of 32 MB | 4.3 s | about 4 hours, by its rate | 21 to 44 s |
| Four threads transpose 2,048 by 2,048 | 0.9 s | 361 s | 3.8 s |
| Four threads permute 1 MB | 0.7 s | 27 s | 1.7 s |
| `zstd -T2 -19` of 3 MB | 2.8 s | 146 s | 40 s |

## What it costs

Such a thread has up to 256 MB of copies, and as much in twins. Its stores and pages can reach others late by four times as long as it took to regain them.

## What is left

Nearly every store is still a fault if they are scattered over more than 256 MB, or over more than 4 MB with `--cache`, or if the thread synchronises or makes a system call every few thousand stores.
Below those limits the cost is still large. Tables of 64 and 100 MB took 145 and 83 s, and those of 200 MB had not ended after 130 s. Nor had those of 32 MB after 100 s, with a checkpoint asked for twice a second.
