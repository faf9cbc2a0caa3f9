# What a node spends on a page of halo

## The problem

A node needed more than half as long to pass halos on as its worker needed to compute the step: some 40 µs for each
page that its worker published. The profile was flat, but the hot instructions were all alike. They waited for stores
to cold memory. Each hop decoded a block into about 200 small allocations, kept them in a log, and encoded them again.

## What was tried

The node's samples, for each 100 of the computation's, from one profile each. Profiles of one build differ by about 5.

| | in all | decoding, packing and merging |
|---|---|---|
| at first | 56 | 15 |
| a `Parcel`: changes stay encoded in messages and logs, and the next stored page is prefetched (1f91e41) | 51 | 12 |
| and each page is decoded into the same scratch patch; fetches are answered with parcels too (7f6cb35) | 40 | 9 |

The first step alone disappointed. The guess was that a patch which is freed at once would be allocated again in the
same warm place. But the allocator first uses up its other free blocks, which lie all over a heap of 600 MB.

A large packet is also sealed where it lies and written from there, which saves one copy in each hop.

## A thread for sending (4925692, removed in e21a091)

Sealing and writing are about a quarter of what is left, and cores were idle. So a second thread took the large packets.
Median steps in ms, from runs made in turn:

| | |
|---|---|
| with the thread | 58, 77, 78, 57, 73 |
| without it | 56, 58, 60, 52, 62 |

It lost every time. The barrier was no shorter and the computation slower, presumably because more busy cores are more
often paired on the host. With sections it won its one trial, 111 to 126, which is within this machine's noise.

## What is left

For each 100 of the computation: copying 6, AES-GCM 3, decoding and merging 7, and most of the rest in TCP. A copy runs
at about 10 GB/s here, warm or not. Two more could go, from the encoder's buffer into the link and from the link into
the packet, for about 1 each.

The set-up phase sends each slab whole four or five times before its pages are exclusive, so it follows the same costs.
In runs made in turn it fell from 6.8 and 5.6 s to 4.7 and 4.5. Nothing was done for it alone.
