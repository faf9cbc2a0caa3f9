# Bulk goes beside an errand

## The problem

[Writes that are sent ahead](243-writes-sent-ahead.md) still missed 0.6 of the link's rate at 4 KB and at 64 MB.

A large `write` must stay whole, so the link is idle while it is copied. It was copied five times into fresh memory: by the stand-in for `write`, into the errand, into its encoding, out of that, and to the start of a page.

## The options

1. **Reserve its range, and send it as many `pwrite`s.** That would fill the link, but not for `O_APPEND`, and not for reads.
2. **Gather small writes in the caller.** They would be lost if the thread crashed, though they had returned.
3. **Stop copying.** This was built. An errand's *bulk* is read from the program's memory a piece at a time, and the deputy makes the call on the buffer in which it arrived. The stand-ins copy nothing for a thread whose calls are trapped.

A deputy also changes its signal mask directly. Under `restart` it used to take three trapped calls for each errand.

## The runs

Two real machines under `restart`, with a file in memory, in three alternating runs. One TCP connection between them carried 218 to 276 MB/s in six runs, with a median of 260. Before is `02f7ce5`, and after is `5ea120c`.

| Call | Before, MB/s | After | The median's share of the link |
|---|---|---|---|
| `write`, 4 KB | 92, 129, 150 | 192, 161, 168 | 0.65 |
| `write`, 64 KB | 239, 184, 189 | 188, 177, 222 | 0.72 |
| `pwrite`, 1 MB | 160, 216, 203 | 225, 206, 193 | 0.79 |
| `write`, 64 MB | 90, 98, 96 | 188, 179, 169 | 0.69 |
| `fwrite`, 4 KB | 263, 222, 189 | 281, 269, 177 | 1.03 |
| `pread`, 1 MB | 182, 149, 160 | 196, 157, 136 | 0.60 |
| `pread`, 16 MB | 137, 136, 140 | 219, 209, 215 | 0.83 |

With `--link 2ms,200M` under `stop`, on a shared machine, one run gave 124 at 4 KB (123 before) and 148 at 64 MB (94).

## What is left

Reads are still not fetched ahead, so each waits for a round trip. Fetching ahead would move an offset that other threads share, or need a cache that their writes make stale. A Fortran `WRITE` still waits for each statement.
