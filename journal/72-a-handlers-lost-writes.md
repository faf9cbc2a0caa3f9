# A signal handler's lost writes

## The problem

A random threads program had a timer's handler add to a counter in shared memory, and now and then an increment was
lost, with no error. Failures were too rare and too dear to study: with the reported seed, 24 runs at 40 processor-seconds
each all passed. So the code was read for each place that assumes that **the program stands still during a call**. It does
not. A handler runs while its thread sleeps at a barrier, and a barrier leaves pages open, so the handler's stores do not
even fault.

Two such places lose writes. Each got a program that aims at it alone (`tests/programs/threads/handlers.c`), which failed
five times in five before the change and never in five after. Which of the two struck in the reported runs is not known.

## First cause: the service thread renewed pages under a running handler

The service thread exists to answer recalls. Once woken, it handled *every* reply on the line, a halo or a barrier's answer
too. Those compare a page and then overwrite or discard it. A store between the two was gone.

- **Close each page before comparing it.** Not enough: to overwrite a page is to open it, and under `mprotect` so is to install one. Not built.
- **Let recalls overtake other replies.** A recall may be for a page that the answer ahead of it grants. Not built.
- **Only the program's thread changes the program's pages.** Chosen. The service thread stops at the first reply that is no
  recall. The price is that a recall behind such a reply waits until the handler returns, faults or sleeps.

## Second cause: a stamp from before the horizon

The horizon does not wait for a worker that is at a barrier, since the answer will bring it the time. But a halo comes
*before* the answer. It compared the page, and stamped the handler's bytes with the worker's old time. Meanwhile the home had
merged the page's stamps below the horizon into their greatest. The counter's old value now looked later than its new one, and won.

- **Send the time with the halo.** The horizon moves on after that too. Not built.
- **Hold the horizon back for waiting workers.** One long wait would keep every page's stamps from being merged. Not built.
- **Hold handlers back during calls.** That hides both causes, and no `alarm` could end a wait. Not built.
- **Stamp nothing before the answer.** Chosen. A halo leaves alone a page that has changed, and the answer deals with it.
  Should the same answer make that page exclusive, the worker gives it back at once; no test reaches that case.

## A wrong guess

The first program for the second cause passed. It kept its lock's data on the page under test, which was probably lent
to that lock, and the stamps of such a page are never merged. With that data moved, it failed every time.

## Why the tests missed it

- The simulator's programs have no handlers. Its workers do stand still in a call, and it has no service thread.
- The real test of handlers that write (`ranks/signals.c`) is older than halos, and its signals interrupt only locks. Halos and the service
  thread were each tested, but never with a handler.
- Nobody had written the assumption down where the fast paths were added. It now opens `worker/` and the driver.

`tests/programs/threads/phases.c` is a random program of the kind that found this, and CI runs eight of its seeds. On the
old code it failed in 2 of seeds 1 to 40, so it is a net for the unknown, and `handlers.c` is the regression test.

## Afterwards

The longer program that first found it passed 2,000 new seeds of two epochs each, half under `userfaultfd` and half under
`mprotect`, and the reported seed 32 times in 32. The machine's load was about twice its cores. The same seeds had first
found the crowding of [entry 73](73-where-a-handler-can-run.md#giving-up-a-wait-but-not-too-often).

## The same for the release

These runs were on posed nodes of one machine of 32 cores. Other work kept its load at 60 to 190, except during the last row.

| Run | Commit and build | Result |
|---|---|---|
| That program with its timer, seeds from 810,001, two epochs each | 43c13c9, `quick` | **One crash in 971 runs,** of [a register that was not in use](74-system-calls-made-once.md#a-register-that-was-not-in-use) |
| The same seeds, to 812,000. Half ran under each mechanism, and half with two or four workers to a node | 1f3401c, `quick` | 2,000 of 2,000 passed. The slowest took 113 s |
| `sort --parallel=8` of 100 MB, on four nodes, once | 1f3401c, release | The native bytes, in 72 s. Natively it took 1.2 s |
| `lockclock chaos --faults 200 --workers-per-node 4`, with seed 2200745635 | 1f3401c, `quick` | Passed: 27 jobs, 595,734 unlocks, and no machine dropped without cause |
| The 54 runs of the reported programs, each beside a native one | ce18392, `quick` | **Two differed:** those that start about 35,000 threads did not end within their 120 s |
| The same, three times running, with no other work | 1f3401c, release | None differed |

Starting a thread took 0.9 ms while cores were idle, and over 8 ms while none was.
