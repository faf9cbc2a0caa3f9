# Guests of a generator

## The problem

Only the borrower of `rand`'s generator could draw, and each other thread recalled it under a lock. So threads ran one at a time, however long they computed between draws.

## What cannot be done

A native run that draws N numbers draws the first N, and any draw may be the last. So a thread may be given a number only when all earlier ones have been drawn, and two machines cannot both draw without a message between.

| Option | Outcome |
|---|---|
| Batches, or every Tth number to each of T threads | Not built. Fast, but numbers are passed over unless all threads draw as many ([830](830-libcs-state.md)) |
| The same as a speculation, which `restart` undoes if it has left a hole | Not built. No checkpoint could be taken until the last draw |
| Others draw from the borrower, by one message each and with no lock | Chosen |

That is the limit for exact numbers: one thread at full speed, and each other at one number for each round trip. A program that draws every 12 µs gains nothing, and keeps its case.

## What failed

At first a guest that had found its host idle took the lock twice, and each change of host sent all guests back to the lock. A hundred quick draws on each of 16 nodes then took 226 trips, where they had taken 81. A host that is about to give the generator back now hands it to the first who asks, and those take 80.

| Trips of a region | Before | After |
|---|---|---|
| 40 draws a thread, 10 ms apart, on 4 nodes | 182 | 65 |
| The same on 16 | no end in 60 s, for eight regions | 210 |

Each host that finishes still sends its guests to the lock once, which is most of the 210.
