# Finding races as diffs are merged

## The problem

Three of twelve public seismic codes add to one image from all threads, with no atomic. One machine loses a few additions. A job merges two nodes' diffs of a float byte by byte,
and was off by up to 600% with status 0. The job should say so, and must never say so of a program that has no race.

## What proves a race

Lamport stamps cannot: a later stamp is no sign of order. Under `release` something else can. Whatever orders two stores publishes the first, and the second is made on a copy that has it.
So it is enough to show that a store was made on a copy which lacked the other.

| Option | Outcome |
|---|---|
| Vector clocks on intervals, as in TreadMarks' detector | Exact, but every message grows with the job, and the design has avoided them |
| Send every diff's old bytes to the page's master | Finds nearly all, and doubles what writers of shared pages send |
| Send a checksum of them, and fetch the bytes if it differs | Four bytes a page. But the writer must keep its old twin, and the verdict comes a round trip after a mesh has let the program go on |
| Only compare arriving bytes with unpublished stores | Free on the wire, and my first idea. It finds nothing with `continue`, where a writer gets only a notice, nor on a fresh array, whose owner has no twin |
| **Five local proofs** | Chosen. [ARCHITECTURE.md](../crates/protocol/README.md#data-races) lists them |

Old bytes are sent only by a writer whose copy is out of date, and zeroes cost nothing. They may be a 128th of what the node publishes, after the first 16 KiB, so their cost has a bound.
A publication to a home grows by a byte or two.

A torn word is judged on 8 bytes. Two diffs cannot tell a `double` from two `float`s, and stopping a program that does race is the smaller mistake.

## What would have been false alarms

Each of the first six has a planted bug and a story.

| Looks like a race | Rule |
|---|---|
| A collapse raises old stamps past what the writer saw | Stamps below the low watermark, or from an earlier epoch, prove nothing |
| A page that was plain has no stamps at its writer | Such a frame offers no proof until it is fetched again |
| A node's second publication overtakes its first, which waits for an owned page | A node's own stamps are no rivals |
| A section's bytes reach the home before the unlocked store that they replaced | A page that a release has carried offers no proof |
| A writer has a third node's diff that the owner lacks, behind a mesh or after a death | Nor does such a copy |
| `libblas3` sets and clears two flags in every call | Workers label a trusted library's pages, and nobody looks there |
| The same flags in a program that is linked with `libblas.a` | Found by trying it: two of three runs were warned. The two names are on the list, and are looked up in the file's symbols |
| The runtime counts each new thread as a user of the C++ locales in force, with no lock | Found by logging every finding during the whole suite, in which no test had failed. Half the runs of `locales.cpp` were warned. The count is labelled too |

That log showed one more program, `unpolled straddle`, which does race.

## What the first four proofs missed

Four threads each stored one value to a word, once, such that any mixture shows. Of 180 jobs in 36 settings, 12 had a mixture and said nothing. Their traces showed diffs that lacked the rival's bytes,
made long after those had arrived. The first page of a program's globals has private bytes, so its workers always store to private copies, and those tore the word on their way to the image.
With a proof in the worker, 1 of 180 was silent. I did not find that one's cause. A store that falls between a node's look at the image and its merge would do it.

In such a job `main` often prints the torn value before the stop reaches it, since a mesh lets it go as soon as it has both diffs: in 33 of 48 runs, 2 ms apart. All 48 ended with 70.
To prevent that, every barrier would have to wait a hop longer.

## Names

Unwinding the stack in `malloc` would name the callers of wrappers too, as `--profile` does. It takes microseconds and can fault, which is too much for every job. So a label has only the return address.
Labels wait on the worker's line for its next request, and go no further than its node. The worker keeps them, and gives them again after going back.

## DataRaceBench

Commit `e1bffc5` has 376 programs in C, C++ and Fortran. Each was built with `-O0 -g`, and run once with four threads on four nodes, on a machine with three times as many runnable processes as cores.

| | Programs | Refused, nearly all for `target` | Stopped for a race | Only warned | Nothing found |
|---|---|---|---|---|---|
| Race-free | 187 | 28 | 0 | 0 | 159 |
| Racy, 2 ms apart | 189 | 26 | 6 | 30 | 127 |
| Racy, with no delay, before the worker's proof | 189 | 26 | 4 | 8 | 151 |

Seven race-free ones had not ended after 40 s. Run again with no delay and more time, they ended well, with nothing said.
Most of the racy ones have a load that races with a store, as `a[i] = a[i + 1] + 1` has, or stores of equal values, or loops so short that one thread has published before the next begins. Merging shows none of those.

## Cost

Five alternate runs of each build on a quiet machine of 32 cores, with four nodes and eight workers, without link-time optimisation. Medians, with ranges.

| | Before | After |
|---|---|---|
| Processor time of all five jobs, s | 140.1 (135.7 to 151.6) | 139.5 (133.2 to 142.5) |
| `survey` with `restart`, MB sent | 252 (251 to 255) | 254 (252 to 256) |
| `survey` with `continue`, MB | 2,782 (2,755 to 2,798) | 2,811 (2,790 to 2,850) |
| `gradient`, MB | 31.1 (29.9 to 31.5) | 30.9 (29.6 to 32.0) |
| `solver`, MB | 362 (360 to 364) | 362 (360 to 364) |
| `records` under `release`, sections a second | 11,300 (10,459 to 14,459) | 11,643 (10,493 to 12,969) |

No job sent more than 8 old bytes. The machine counts no instructions, and its processor times vary by more than the 2% that was the aim.
