# What "barrier after barrier" means

## The problem

The memory model lets one kind of published page die with its writer: one that it alone "rewrites barrier after barrier". [The independent check](50-independent-check.md)
found two pages that died and were no such thing. Both times the job stopped, and gave no old data.

**A checkpoint.** A page that was written at 3 of 400 barriers, 150 apart, became exclusive. Its home counted publications, and knows nothing of barriers. So a program
that copied its state out every hundred steps lost that copy with the worker, from the third time on. That had been so before [silent stores](70-silent-stores.md), too. The
simulator's oracle made the same mistake: it counted the barriers to which a worker brought writes, and never the ones between.

**A page that somebody had read.** A silent store sent notices as a change does, so the reader dropped its copy and no longer counted as using the page. The model says that it does
until the page has *changed*.

## The options

**Only consecutive barriers.** A stencil's two buffers take turns, so it would never claim a page.

**Count in time, at the home.** A step may take 200 µs or a second.

**Count barriers at the worker's node** (0511c48, kept). It remembers what the worker published before each of its last eight barriers, and claims a page only at the third
rewrite with no gap of more than four. That allows two buffers and two barriers a step. A program with more is slower, and safe. The rule holds only in a job
that outlives its workers: in any other a death is the end, and a claim risks nothing.

For the reader, the sentence could have been changed to fit. Instead a silent store now tells nobody, and a page that anyone else has is not claimed for it. That is
also less code: the home answers at once, and logs nothing.

## What it costs

`rtm --shots 8` in turn, in seconds. It may have lost a few percent.

| | before | after |
|---|---|---|
| ranks | 2.87; 2.12; 2.36; 2.24; 2.68; 2.09 | 3.19; 2.17; 2.21; 2.44; 2.30; 2.23 |
| with `--on-failure continue` | 2.83; 2.10; 2.21; 2.13; 2.16; 2.01 | 2.42; 3.10; 2.29; 2.57; 2.39; 2.37 |
| threads | 2.23; 2.16; 2.19 | 2.31; 2.94; 2.21 |

## Is it tested?

Each case has a scripted story and an independent scene. The oracle now excuses a lost page only if two rewrites were at most four barriers apart. With that, 36,000 seeds passed, and 24,000 with
the limits shrunk.

A page that has become exclusive stays so when its worker stops rewriting it, since nobody sees those stores any more. [LIMITS.md](../docs/reference/LIMITS.md) says so.
