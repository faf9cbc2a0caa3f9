# Where a new file's time goes

**Problem.** `greenfn` spends 11 s in `main` on 600 files of 17 KB, on 16 real machines 2 ms apart. Two trips for each would be 2.5 s.

**Method.** Its calls were traced: an `open`, three writes and a `close` for each file, and a `mkdir` for every 15. A small program makes nearly the same calls, from spectra that threads have written word by word. Single runs, on a loaded machine.

| Emulated nodes | At 100 µs, s | At 2 ms, s |
|---|---|---|
| 1 | 0.26 | 0.34 |
| 3 | 0.88 | 3.9 |
| 16 | 1.7 | 4.3 |
| 16, reading the spectra and writing nothing | | 0.15 |

At 10 ms it takes 16.0 s on 16, which makes 2.35 trips a file. `greenfn` itself, with fewer frequencies, takes 4.4 s longer under `restart` than under `stop`.

**What it is not.** Not faults, and not the writes: only the first of the three waits. Nothing grows with the number of files, up to 3,000.

**What it is.** Each file waits twice for the undo log: for its name, and for the beginning of its first burst. On a calm machine a file takes 6.3 ms with 3 nodes and 7.5 with 16, of which the link is 4.
A record waits for every holder of the log, which in a job of up to 17 machines is every machine. So on that rental each of 1,400 rounds waited for the slowest of 16, some of which had a quarter of their time stolen.
11 s is 8 ms a round. That last step is inferred: emulation accounts for under 5 s.

**Nothing was changed.**

| Option | Would gain | Why not |
|---|---|---|
| Do not wait for the first burst of a file that the job has just made | half | A machine that dies in that trip leaves bytes that no burst explains. Going back would need an excuse for them |
| Wait for a majority of the holders | the slowest machine's share | Any holder may be the log's heir today. The heir would have to be the voter with the longest log. This is the one to build, under the simulator |
| Resolve each path once in the warden, and not ten times | under 0.4 ms a file | All of one node's time is 0.4 ms a file |
