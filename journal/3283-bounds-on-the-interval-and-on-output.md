# Bounds on the interval, on held output and on a job's size

## The interval

An attempt's whole length counted as its cost, so 15 s on the wire put the next off for minutes. The plan was to charge only the pause and the wardens' processor time. That would have made every job with a slow link send all the time, though a program that needs the network hardly moves meanwhile.
So the old rule stays, under a cap: a minute, less two and a quarter times the attempt's length, and at least sixteen pauses. Attempts of under 2 s are not affected.
With 28 MB on links of 16 Mbit/s, the most work at risk fell from over 70 s, and growing, to 55 s.

## Held output

| Option, at the bound | Verdict |
|---|---|
| Make the program wait for a checkpoint, and nothing else | It hangs if what puts checkpoints off lasts until the program has printed more |
| Stop with the reason | Strikes a filter that has a timer, and that finishes today |
| Give the bytes to `--copies` holders only | Lowers the factor, and bounds nothing. Not built |
| **Wait for one attempt, and if that fails show the output and bar the job** | Built. A later failure can then stop the job, but never makes it wrong |

The bound is 256 MB, four times that of a job that has named no mode. 300 MB of output took 2,129 MB on four machines, and now 551. A checkpoint still sends what is held to every member.
A job that has begun again and owes output has no bound until its first commit.

## The size

Two copies of the old checkpoint stay until two of the new are whole. To drop old copies share by share would let one loss leave neither checkpoint whole, so the manual's quarter was corrected instead.
The job says what it needs when a checkpoint first does not fit, and not at its first checkpoint: until then, what it will rewrite is only a guess. The count assumes that the data is spread. With three threads on the five machines that it had asked for, the test's job still did not fit.

## Drafts

A draft no longer fetches back a page that its node has spilled since the deal. It leaves that unread, and up to three more rounds deal it to its home (`initiator/draft.rs`).
Cutting the draft into slices of a few seconds was reasoned through, and dropped: spills and drafts both go in the order of addresses, so each slice would begin just behind the spills.

## The undo log

It still has no bound. A barred job goes on logging names, since the next checkpoint must sync and measure those files, and each failed attempt begins a new interval that is logged in full.
A bound needs the recorder to keep a barred interval's names to itself, and to forget those that it has made and removed. That was not built.
