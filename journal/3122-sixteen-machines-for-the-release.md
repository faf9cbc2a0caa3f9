# Sixteen machines, for the release

## The question

The README's speed-ups must be of this release's defaults. What do the programs of [entry 3043](3043-sixteen-machines-again.md) gain on 16 machines now, and how far is each from its own limit?
Emulated machines share their cores, so they cannot say.
