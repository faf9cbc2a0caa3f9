# Pages that a node owns, lends and yields

## The problem

Every published byte went to its page's home and to that one's backup, and came back out to each reader. A wavefield that
`main` fills crossed the network three times before the first step, and each halo three times in every step.

## The design

A page is *homed* or *owned*. An owned page has no stamps and no twin, and costs nothing until another node reads it.

- In a job that ends with any of its workers, a node claims a page at its first write, without waiting for the answer.
  In a job that outlives them, the page must have been rewritten barrier after barrier, as the memory model says.
- A reader *borrows* it from the owner. If another borrower has it, that one passes it on, so what all nodes read leaves `main`'s
  machine about once.
- A borrower that faults on a page again after it has changed *subscribes*, and the owner then sends the new bytes at each
  publication. Reads of a mapped page cannot be seen, so the subscription is tested now and then, each time four times later.
  No barrier is counted, which is why two or three buffers and any number of barriers in a step need no cases of their own.
- A borrower that writes has the page *yielded* to it, with no bytes. A page that would move a third time goes home instead.

## What was measured

All on 16 real machines of 4 cores, with round trips of 0.9 to 3.4 ms. With all links busy, each carried 122 to 248 MB/s.

`wave --planes 4096 --side 256` fetches 2.3 to 2.4 GiB once, of which 2.0 are needed, and then sends its halos only.

`model` with 2 GB took 18.4 to 20.0 s, and moved 30.1 GiB, which is one copy for each reader. We guessed that the window of 4 MB was
too small for a chain of 15 relays, and let it grow to 32 MB. That changed almost nothing: a chain runs at the pace of its slowest
link, and 2 GB at 122 MB/s is 17 s. The larger window stayed, for longer chains.

## Reading ahead

A stream needs no record: the run of pages that a worker already has, up to the fault, says how far it is likely to go on.
Three things broke that at the end of `survey`, where `main` reads the whole image.

| | Faults | Time |
|---|---|---|
| 64 shots: each delegated page asked its lock's home alone | 6,800 | 3.6 s |
| 16 shots: the whole window asks at once | 1,270 | 1.5 s |
| 16 shots: pages used only in sections no longer count as halos, and changed pages no longer end a stream | 200 | 0.25 s |

A shot reads its part of the model as 64 short runs at even distances. `strides.rs` notices three such runs and asks for the next six.

## Left undone

In a job that outlives its workers nothing is lent, because published bytes must be on two machines and a borrower is not a
backup. Halos there still go through their homes: three crossings where the version by hand has one. Letting the subscriber count as
the second copy would need a recovery that collects pages from borrowers.

## A borrower that had yet to hear

Seed 9,933 of `--restarts` read an old byte under its lock, at `509d1cf`. An owner had changed a lent page, sent its borrowers word, and struck them off its list. One such message was late.
Meanwhile a write-back recalled the page. The owner named no borrower to the home, so the write-back finished, and the next token left those bytes out. The borrower still took its old copy for good.

A yield had always waited until no update was on its way, but a surrender cannot wait. It now names every node that has yet to acknowledge one (`1f3401c`).

The bug was as old as loans, and some hundreds of thousands of seeds had passed with it. It needs one link to lag for as long as a recall, a write-back and a token's journey take on others.
It has a story now.
