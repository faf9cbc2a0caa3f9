# Checkpoints in the simulator

**The problem.** Only the wardens' agreement had a seeded model, and its checkpoints had no contents. The steps of a checkpoint
were blocking code among threads and sockets. Real machines had come through 350 random faults, but a commit lasts about a
round trip, and a random fault seldom falls in one.

## One copy of the logic

The conductor and the member are sequences: give an order, wait for all, give the next. Turning them into `handle_*` and `poll_*`
would have needed a state for each of their waits, and hidden the order of steps, on which their safety rests. That was not built.

They became `async` functions in `protocol`, over two traits. The simulator polls them. A real warden blocks inside each wait, so it
polls once, and has no executor. The code kept its shape.

## Going back in a program that cannot be copied

Simulated programs are futures. A world keeps a diary of what each was told, in the order in which they were polled, and the next
incarnation replays that to new programs. The oracle is simply cloned. So a restart is judged twice: each checkpoint's pages are
compared with the oracle when it is committed, and the program then goes on from them under the whole memory model.

## What it found

| | Found by | Cure |
|---|---|---|
| A wrong answer. A conductor was paused as it began to recover, and was replaced. It woke and put the files back, cutting off what the next incarnation had written | 4 of about 30,000 seeds | Each step of an undo needs the lease, as a worker's change does |
| One loss could stop the job. Only the conductor had taken a commit, the restart chose that checkpoint, the others dropped theirs, and the conductor died before it had told them. Being cut off during a commit could do the same, with no second fault | 15 of 3,000 seeds, with the next | Every member is given the manifest before any commits |
| On `--resume`, all but one machine dropped what they had read, even if it was the same | | All that have it keep it |
| A worker that was killed while others were being brought back stopped the job, if the conductor heard of the program's end before that worker's warden had voted | 1 of 15,000 seeds | The conductor first waits for every member, as at any other end |
| After two restarts in a row, output came twice with no warning, since only the first had lost a machine | 1 of 15,000 seeds | An incarnation remembers any loss since its checkpoint |
| With `--host-index` and a slow reader, the old conductor was still writing when the new one began, and output came twice | reading about the last; a real test then printed 100,000 lines for 50,000 | One writer at a time, which looks again at what is out |
| A worker took all its locks before it stored its unsaved bytes again, so an inner unlock showed an outer section's writes | reading; a story fails with the old order | Locks and stores are redone in their first order |
| It forgot the mutex that it had just unlocked, so a signal did not make that a publishing one | the same | It remembers |

The first 1,500 seeds all passed, though the second bug had been foreseen. Their faults were already aimed at notes, but evenly. It showed once
each seed kept to a few steps and a few harms, and blows also fell as notes were sent. Nothing was found in the cut itself.

Two planted bugs taught something. Output that was let out early was at first caught only for coming twice, which proved nothing about
undoing, so it was planted anew. And 600 random seeds did not catch either of the last two bugs above, which is why they have stories.

## The last four of 50,000 seeds

They failed at `1beecc1`, none with a wrong answer.

- Only the machines with the longest undo log counted as knowing a checkpoint on `--resume`, and the others dropped theirs at once. So one loss in that
  first moment stopped the job (seeds 14480, 18272 and 22898). They now keep it in reserve until the longer one comes. Using it is no worse than resuming without the lost disk.
- A node that was killed after it had announced the program's end was not taken for a failure, though another had yet to hear of that end. In an incarnation
  of two machines, that one then stalled for want of a majority (seed 31160). A node that is killed before it has finished now counts as failed, and so does a thread that is killed as it flushes its streams.

  The first cure was a timeout, in a member that was told to finish and whose nodes had heard of no end. But a packet may be lost several times over, and
  seed 45158 then restarted a job in which nothing had failed. The warden that saw the kill had no need to guess. Each of the two seeds is now a story.

  Looking there also showed a wrong answer that no seed can reach. A real thread that was killed or stopped between the program's end and its last flush lost
  what its streams held, and the job ended well. `tests/programs/unflushed.c` left an empty file. Now the job goes back.

## A seed in which the oracle was wrong

Seed 19717 failed at `f37d558` with a wrong byte. After a wake-up the oracle owed a worker's next barrier every write that was saved before that *barrier*, since it does
not follow every chain of signals. But a team is owed only what happened before, and this write was an outsider's, begun 100 ms after the wake-up. It takes two rounds in between for the
protocol to use that freedom, and a checkpoint gave them. The oracle now owes every saved write that was begun before the *wake-up*, and so for a join and a creation.

At `f4b7b46` seeds 0 to 49,999 all pass.

## The wardens' own model

Two of its assertions had been loosened, and are now as strict as can be true.

- A second job may form only of wardens that were all started after the first, one on every machine. Without a disk, nothing could tell them of the first.
- The last incarnation to be chosen must run if most of its members live, unless all who saw it chosen are dead and the one before has no majority left. The survivors
  cannot tell that from a cut behind which another was chosen. That excuse was needed in 5 of 50,000 seeds.

## A cheaper hunt

Most planted bugs fall to one of the first hundred seeds, and a few need thousands. Those few were most of the hunt's cost. Leaving them to
stories would have proved less about the random seeds. Remembering the seed that caught each is not enough by itself, since
almost any change to the protocol gives a seed other timing. But a rare bug mostly needs a certain kind of program, so the hunt
tries that seed's job and program again with fresh timing, before it goes through all seeds. What counts as a catch is the same.

| Remembered seeds | Bugs | CPU-seconds |
|---|---|---|
| none | 60 | 2,536 |
| from before several changes to barriers and pages, and none for six new bugs | 66 | 557 |
| from before a few changes to pages, and none for two new bugs | 68 | 141 |

These are three commits, on a busy machine. The cost creeps up as the file ages.
