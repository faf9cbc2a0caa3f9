# Patches: layers of masks over one buffer

## The problem

One structure holds a diff, a grant, a lock's state and a page: bytes, each with a stamp and a clock. Every section
diffs, encodes, decodes and merges one several times. It has two very different loads. A record is one run of 320
bytes, merged into a page that has some thirty other records. A page of floats changes in about three bytes of every
four, which is a thousand runs.

## Options

- *A map of runs*, as first designed. It suits the record, but the float page needs a thousand entries.
- *A stamp and a clock for each byte.* Simple, and seventeen times the size of the data.
- *Layers.* Bytes written together share their stamp and clock, so keep those once, with a bit mask of the bytes, and
  keep all values in one buffer at their own offsets. A merge walks the layers from the latest down, and each byte goes
  to the first that claims it, 64 at a time. The cost follows the number of writes, not how ragged they are.

Only layers were built for use; the first two were ruled out by the arithmetic above. The second is the model that the
property tests compare every operation with.

On the wire each mask goes as runs or as bits, whichever is shorter.

## Figures

At a3678e7, which has the later AVX-512 kernels, in a loop with warm caches. Medians of nine runs, on a busy machine.

| | 320-byte record | ragged page, 3,336 bytes changed |
|---|---|---|
| diff of the whole page | 183 ns | 303 ns |
| build, and merge into a page of 30 layers | 271 ns | |
| the newest layer of that page | 112 ns | |
| encode | 287 ns | 586 ns |
| decode | 183 ns | 466 ns |
| bytes encoded | 330 | 3,856 |

## The price

The buffer spans a patch from its first byte to its last, so two bytes at the ends of a page cost 4 KB of memory,
though not on the wire. And a page gains a layer for each write that survives on it, which is why barriers compute a
horizon below which layers are merged.
