# A halo's reader is its second copy

## The problem

With `--on-failure continue`, a step of `wave --planes 4096 --side 256` on 16 machines took 63 ms, against 27 by hand. A profile found the
machines idle for most of the run, and computing takes 10 ms. One crossing of the halos is thus about 17 ms, and there were three: to the home, to its backup,
and to the reader.

## Options

| | Crossings | Step |
|---|---|---|
| as it was | 3 | 63 ms |
| the writer counts as the home's backup | 2 | about 48 ms by the sum above; not built |
| **the reader counts as the second copy** | 1 | 33 to 55 ms |

## The design

[Entry 87](87-owned-pages.md) left this undone because recovery would have to collect pages from borrowers. Three decisions made that small.

- **The log names the keeper** when it names the owner. Otherwise a home could not tell a page that has not changed from one whose
  two copies are both gone, and would serve old bytes.
- **A spare lies apart from the image.** A borrower drops its pages for many reasons, and none of them needs to know about keepers.
- **Every epoch sends all such pages home,** by the recall that was there already. They are claimed again three steps later.

An arrival waits for the keeper's acknowledgement, since it may be logged and outlive its node. A job counts as repaired only once the
pages are back.

## What it gave

| | By hand, ms | With `continue`, ms |
|---|---|---|
| 12 machines, `--planes 3072`, before | 32.5, 26.6 | 63.4 |
| the same, after, before it was committed | | 37.9 (traced), 33.4 |
| 16 machines, before the last rebase | 29.9 | 38.7 |
| 16 crowded machines, `7decad1` | 31.0, 37.4, 31.0 | 55.1, 46.0, 53.7 |

What remains beyond a job without `continue` is the acknowledgement and the registry's four hops, each of which waits for the slowest machine.

## What we got wrong

- Every halo had a keeper at first. A keeper is sent whole pages, so a story whose halo changes by one byte in each page sent 4,096 times as much.
  Now a quarter of the bytes must change.
- 22,000 faulty seeds passed, and meant little: a hunt of 45 s did not catch a keeper that kept nothing. Faults seldom fell while a
  halo had one. `lockclock-sim --halos` begins each program with steps, and caught that bug at seed 22. Then 28,000 of its seeds passed.
