# Threads that rewrite one short file with no lock

Six threads opened `progress` with `"w"` and printed a line, 1,200 times in all. A failure then stopped the job in 6 of 7 runs, and in 2 of 6 if the lines were equal. 0.4.0 had gone on.
Calls that race read each other's old bytes, so the [tally](2560-the-tally.md)'s sum does not add up. Each independent change that is forgiven halves what a sum of 32 bits proves, so only 12 are.

| Option | Verdict |
|---|---|
| Forgive more | With 32, any page passes |
| Begin the sum anew at the last cut | Hides a rival's bytes from before that |
| Wardens take turns at a contended file | A lock across machines in each call, which a frozen one may hold |
| Try each page that the racing calls can have made, by their sums | A short line over a long one leaves a tail, whose sum is in no entry |
| **Enter the bytes of short calls, and judge each byte by itself** | Chosen. None of the others was built |

Each byte must behave as a regular register whose only writers are the job's calls. What each call found there, and what is there now, must be the value of a call that had begun and was not surely written over.
Doubts then do not add up: a race forgives only its own values, and only while it lasts. The proof is tried only where the sum has failed.

A rival's byte still passes if a call of the job's was writing just that value to that place at that moment. The model's first test of a rival met that: its digit was one that two racing lines had.

Bytes are entered for a write that ends before byte 4,096, and for a cut of a file that is shorter. So a database, which writes whole pages, pays nothing, and no entry exceeds 8 KB. A longer file that is rewritten so may still stop the job.
Calls are ordered by their machines' clocks, with no margin. A margin would let a progress line's digits take any value. So clocks that differ by more than a call lasts may stop the job too.

**A second cause** showed once the pages passed. A burst's end told only the file's last length. Another burst had found a line that was cut off before that end, and took the longer file for a rival's. The end now tells the most that its calls can have reached.
