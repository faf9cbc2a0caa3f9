# The limits of `migrate` and `gradient`

On 12 emulated nodes of two threads, with `--link 2ms,200M` and `restart`. The machine's load was 130 to 300, so no time was usable. These are counts, from runs with little arithmetic and all the data.

| | Bytes that must cross | Sent | Round trips |
|---|---|---|---|
| `migrate --frequencies 480 --stack 0` | 81 MB to `main`, and as much to the pages' owners | 302 MB | 158 |
| `--ramp 1`, with 240 frequencies | the same | 152 to 173 MB | 122 |
| `--stack 2` | 32 MB, twice | 93 MB | 99 |
| `gradient --shots 48 --batch 48`, one batch | the model to each node and the images to `main`, 22 MB | 90 MB | 66 |

Those of `migrate` are without its counter. It computes for about 140 processor seconds, so 24 threads take 5.8 s. Its limit adds 0.4 s for `main`'s link, and is 1.07 times that. The counted trips add 0.3 s.
`gradient`'s two batches take 3.3 s, and the bytes to `main` 0.15 s. The counted trips add 0.26 s.

The largest loss was the news that came unasked ([2750](2750-the-runtimes-own-locks.md)). What is left, by `perf` on six nodes of four threads:

| Loss of `migrate --stack 0` | Size |
|---|---|
| A node's processor time: twins, comparing, merging | 0.9 s, and 1.9 on `main`'s. Each worker's arrival compares all of its node's pages again |
| A signal and an `mprotect` for each row in a thread's first pass, since its pages do not touch | 8,700 for each thread, about 0.2 s |
| After any publication in the midst of the loop, a fault to the node for nearly each row | 500,000 in all |

To open all of a block's granted rows at one fault would halve the second. It was not built.

## A lazy call

With its counter posted, `--ramp 1` on 8 nodes still sent 418 MB where the static loop sent 61. Each thread settled its log just once: its first call for the next chunk was bound lazily, and the loader's store lay on the counter's page.
Linked with `-z now` it sent 48 MB. So OpenMP's constructs are now bound at the start. Any other function that a thread first calls after such an update still costs that publication.
