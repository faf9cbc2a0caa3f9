# Keeping tokens, and asking ahead

Once unlocks [run ahead](110-running-ahead.md), a section still waits for its token and its pages. Between real machines a round trip
took 1 to 2 ms, which is more than `survey` computes for a section.

The simulator counts the round trips that one worker waits for in a tile of 1,024 sections: eight rows of 16 locks, with four rows
to the same locks, on pages that it has never had. Each line adds to the one above.

| | Round trips |
|---|---|
| unlocks wait | 1,446 |
| `--run-ahead` | 104 |
| tokens stay from the first grant | 52 |
| tokens are asked for on a guess | 29 |
| rows of pages are read ahead in sections | 17 |
| the last three, with unlocks that wait | 1,358 |

So where unlocks must wait, all this saves 6%, and only more threads to a core can hide the rest.

## Tokens that stay

A home lets a node keep a token after three grants in a row. That costs each of a tile's locks three round trips. Now the node decides
too: if most of its last sixteen sections took a lock that it had taken within its last 1,024, it keeps every token under which it writes.
Workers that pick among many locks at random seldom do so, and their tokens still go home, which saves the next asker a hop.

The first version also kept tokens under which nothing was written, and hung. A home learns where a token is from releases. With
five silent nodes in its line, it gave nobody else a place.

A token that stays would bring the next node a list of changed pages, each to be read from the lock's home, though a round had long
since written them back. The home now tells the passer what is written back.

## Guesses

A guess can take a token from a node that still wants it. So a node guesses only after three misses at even distances, and reaches
twice as far as the run has come, up to 16 locks. A run that starts like the last is taken to be as long, so later rows do not overshoot.
A guessed token leaves as soon as another node asks. With `--shuffle 1` even distances are rare: 208 of 3,933 tokens were
guessed, against 6,057 of 7,599 in a longer survey in order. We have not timed it against the design without guesses.

## Not built

A token does not stay for a run of sections against another node's wish. Two nodes that want one lock hand it back and forth once in a
round trip, which with `--run-ahead` is longer than `survey`'s run of eight. Where unlocks wait it may matter, and we have not measured it.
