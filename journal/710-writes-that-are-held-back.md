# Writes that are held back

POSIX hands over all of a thread's writes with a post, a barrier, a new thread or an inner unlock. Promise 3 discards a section whose holder dies. Version 0.3.0 broke the promise for
some calls and POSIX for others, and each caller had to ask which. Now `Worker::hand_over_sections` decides for all: if the job outlives the worker, only an unlock saves its section.

That leaves the reader who has been told that the data is ready.

| Considered | |
|---|---|
| Put the hand-over off until the unlock | A barrier cannot be put off, and a holder that waits for any answer would wait for ever, even for one that needs none of its writes |
| Save the section, and stop the job if its holder dies | A death that nobody could have noticed would end the job, and `--data` would have half a section on disk |
| Have readers wait for the whole page | A program's globals share a page. A consumer would wait for a producer's counter while it held the queue that the producer needs |
| Have them wait for just those bytes | **Chosen.** Only a true dependence waits, and only a true cycle is a deadlock |

Page protection cannot tell bytes apart. So a *watched* page stays absent, the fault handler decodes the instruction, and the page is present while that one instruction runs under the trap flag.
The same means tells what an inner section stores to. Comparing could not: a counter that goes from 0x100 to 0x101 changes one byte, just as a store to a neighbour would.

## What it costs

Only jobs that outlive their workers pay, and only for a hand-over or an inner lock within a section that has written.

- The hand-over waits for one exchange with every node. The unlock waits for a write-back and another.
- Each use of a watched page takes two signals, and a request to the node if the bytes are another's.
- A rank that has ever held bytes back has its death announced after a round, as a thread's is.
- A thread other than `main` that creates a child in a section, and joins it there, is stopped if the child reads what the section wrote. That used to work, by breaking promise 3.

## What is left

An inner loop could use a watched page a billion times. So an inner section is watched for 2,048 instructions, and after that its release takes whole words, as before.
