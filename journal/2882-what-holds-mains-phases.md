# What holds `main`'s fill and its sum

## The question

On real machines `main`'s fill sends 210 MB/s and its sum takes three times its limit, with 40% of the machine idle. On one machine a node spills 540 MB/s.
Which thread holds each phase there, where traffic costs the machine's own cores and fresh memory costs a fault in the host? Eight machines and a model of 16 GB are the least that spill.

## The fill

The node's thread was busy for nine tenths of the time, and `main` for an eighth. A fifth of the node's time went in going round its blocks: it evicted 3.9 million of 66,000.
Whenever `main` had not answered for 20 ms, the node put all that it owned back in the queue, and then read a page of each again to look for zeroes.

- An eviction now takes cold owned pages from their workers altogether. They can then go whenever their turn comes, whoever sleeps.
- The puncher frees each spilled block, so the node no longer splits huge pages.
- Once 256 MB that only `main` has used have been spilled, the rest follows with a window of 4 MB. A model that fits is left alone: a `main` that reads it again would have to fetch it, and keep it twice.
  That made each start of a thread wait 35 ms, 9 s in all, so spreading now rests while threads are started.

Together those took the full-size job's evictions from 10 million to 280,000, and its spill from 210 MB/s to about 390. The machine is empty 25 s after the fill. They were not timed one by one.
The node still copies each byte six times on its way out, but all except the first are from its cache, and were left.

## The sum

`main` computed for 22% of the time, and mapped pages for 28%. It and its node took turns, since the node filled the image only when asked.

- A long scan's pages go into the image as they come, and it is granted 8 MB more at a time.
- One window without a blank page had the next 48 MB given memory, so nearly all of a sparse array was. That now takes sixteen faults without one.
- Bound pages are breached before they are fetched ([2880](2880-bindings-that-spare-nothing.md)).

A scan of 5.8 GB, of which a sixth is bound, on eight emulated machines with `--link 2ms,1200M` and a quiet host: 6.9, 6.2 and 6.1 s before, and 3.6, 3.6 and 3.6 after. Natively it takes 2.55.
What is left on real machines is fresh memory: the node keeps each fetched page twice, and for good.

## Other figures from that host

`survey --threads 16 --shots 8` on four nodes of four, with `--link 2ms,200M`, from launch to exit, in three runs each:

| | Natively | As a job | `--passes 10` | The same under `entry` |
|---|---|---|---|---|
| Before | 5.8, 6.5, 6.2 | 7.6, 7.3, 6.9 | 11.6, 11.4, 10.5 | 9.7, 10.2, 10.2 |
| After | 6.0, 6.5, 6.4 | 7.2, 7.5, 7.3 | 11.1, 10.9, 11.9 | 10.5, 10.2, 11.0 |

So it is within 1.2 times native, and 1.1 times `entry`. It was about that before, so these changes gain nothing at that size.
A field that `main` has cleared once no longer goes there at every step either: 355 MB against 324 in 1,800 steps. Both are about three times what the halos need, and why was not found.
