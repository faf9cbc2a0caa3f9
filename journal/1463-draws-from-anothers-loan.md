# Draws from another thread's loan

`rand` is one sequence, and a native run that draws N numbers draws the first N ([830](830-libcs-state.md)). Every thread that wanted a number recalled the generator under its lock, so threads that computed between draws ran one at a time.

| Option | Verdict |
|---|---|
| Batches | Lost again. They pass numbers over, so a sum of all draws differs from the native one |
| The generator stays with `main`, and each draw is an RPC | Lost. A thread that draws a million numbers in a row would take half an hour |
| The borrower's process draws for a thread that is in no hurry. One that is back eight times running within an eighth of a round trip recalls the loan | Chosen. Timing chooses the way, and never the numbers |

Eight threads on four nodes, 2 ms apart, under `restart`, sleep between draws. These are single runs at a load of 85, and all gave the native sum.

| | Before | Now |
|---|---|---|
| 1,200 draws, 10 ms apart in each thread | 699 sections, 12.1 s | 76 sections, 4.0 s |
| 4,000 draws, 1 ms apart | 192 sections, 8.1 s | 98 sections, 6.3 s |

**Left.** With 12 µs between draws the threads still take turns, and that known bug stays. No design with the native numbers can mend it: two machines cannot both draw without a message between their draws.
