# A halo need not wait for its barrier

The machine for this note and the next two is a 32-core virtual machine whose host is shared. In one half minute the
native stencil took anything from 40 to 91 ms a step, because single cores drop to half speed. So wall times are
given as whole series, taken in turn, and the work was steered by timelines drawn from `perf` samples.

## The problem

With 128 MB a worker, a step took 74 ms against 38 on native threads, and 32 of them were its barrier. The timeline
showed stages that followed one another, each with the other cores idle:

| After the last plane | ms |
|---|---|
| the worker compares all its open pages, and only then sends | 2 |
| it hands over eight parts, each through a ring of half its size, and waits for an answer to each | 8 to 10 |
| the nodes pass 2 MB each to homes, backups and readers; the busiest has up to twice the work of others | 20 to 30, from the first part |
| the barrier's answer brings the worker 2 MB | 3 to 5 |

## What was changed (df01268, 77e834a)

- **A block leaves as soon as it has been compared**, unanswered, through a ring that holds a whole halo. Blocks that
  seem changed are compared first.
- **The first halo leaves while the step computes.** [An earlier note](22-halos-and-huge-pages.md) saw no way to tell
  that a program has finished with a page. There is one: each barrier closes the exclusive page just beyond the halo,
  and the program's fault there says that it has moved on. A wrong guess costs one more publication, once.
- **Halos are shown while the worker waits**, block by block as they reach its node.
- **Neighbouring blocks are dealt round the shards**, not hashed. The first version dealt them to neighbouring shards.
  With four nodes on a machine that gives one machine a whole side of a halo, so the deal now takes long strides.
  This was reasoned, and not timed by itself.

The early halo was switched off and on in one build. Median steps in ms, four runs of each:

| | step | its barrier |
|---|---|---|
| with it | 62, 54, 54, 57 | 16, 15, 12, 14 |
| without it | 58, 67, 66, 56 | 18, 23, 20, 18 |

The time in which no worker computes is now about 5.5 ms a step when one worker is late, and up to 12 when all finish
together.

## Why the worker keeps what it has sent early

A worker may fill data unlocked and then store the same value under a lock, and the section must take those bytes
along. If they were gone, each unlock would have to wait for the halo to arrive, which is the very wait that this was
to hide. So they stay, marked as sent, and count as unpublished in every other way.

The simulator's programs are too small for any of this, so `tight-limits.patch` makes one page count as many, and
`tests/scripted/halos.rs` tells the stories at full size.

## Not done

Sending the bytes with the notice would save the reader's request. But a page is served only from confirmed bytes, and
the fetch already travels beside the barrier's own messages.
