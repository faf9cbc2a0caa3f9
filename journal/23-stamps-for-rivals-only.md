# Stamps only where they matter

## The problem

`tests/programs/ranks/neighbours.c` has 64 ranks change 256 locked and 256 unlocked fields of one page. A million
sections gave no wrong byte, but took 94 s and 0.7 ms of processor time each, on a loaded machine.

A worker with unpublished bytes on a page must merge them, by stamp, with what its node shows it. So it was shown
the page with all its stamps: about 500 layers, cloned, encoded and decoded at every fault. Decoding alone was 16% of
the workers' samples.

## The choice

- Sending only the layers stamped after the worker's oldest byte would gain little: all the others write between two
  writes of one worker.
- Letting the worker's bytes always win needs no stamps, but is wrong. Memory that it has freed, or bytes that a
  section took along, can be overwritten by others before it publishes.
- So the fault now names the worker's own bytes, and the answer is a plain image with the stamps of their *rivals*
  only (f4f9032).

Decoding fell to 1% of the workers' samples, and 80,000 sections took 8.6 s instead of 12.6 s (one run each, under
changing load). What is left is the node's merge, which visits every layer of the page.
