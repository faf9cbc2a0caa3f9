# Suspension

## The problem

A dead machine's locks waited for the whole failure timeout, and soon every worker had met one. Most of those locks only had their home, backup or witness there.

## The options

| Option | Why not |
|---|---|
| A shorter timeout | a pause would kill workers |
| A short lease for being a home, after which the machine leaves its chains | each false alarm copies all its shards twice. Until they are filled, one real death loses data that a short pause and a death do not lose today |
| Revoke the machine's tokens too | a paused holder would lose its section |
| Keep it in its chains, but last, and let witnesses save | built |

Only the last was built. It rests on [every release going to a witness](1530-the-pattern-of-a-saved-section.md): before that, acquires were served, but unlocks waited for the drop.

**Which tokens has a suspended home given to its own machine?** The backup never heard of grants. A lease would stop new ones, but not name the old.
So such a grant now waits until the backup has confirmed a *custody*. That also fences the old primary, so no second lease is needed. It costs a round trip for one grant in
as many as there are machines, which is why jobs of under eight go without. That limit is a guess.

**A primary that becomes a backup** may have changes that its backup never got. `Resume` now carries the whole unconfirmed log, and the next copy cuts its own where they differ.

**Condition variables** may wake spuriously only after a failure, and every epoch woke them. Their queues now stay where they were while chains are only reversed.

## Figures

In the simulator, 64 machines are 0.1 ms apart, and each takes one of 1,000 locks every 20 ms. The timeout is 1 s, so a drop takes over 1.05 s. These are the longest sections
on locks whose tokens were not with the dead machine (`cargo test -p lockclock-sim --profile sim --test scripted suspensions -- --nocapture`).

| The machine that dies | Longest section |
|---|---|
| any | 115 ms |
| the leader's and the registry's | 131 ms |
| the same, if the voters wait for Raft's own timeout | 216 ms |

Nearly all of that is waiting: for a path to be pinged, and for four probes.

On real processes, on one overloaded machine, a node of `bench records --nodes 8 --workers 32 --rate 400 --on-failure continue --failure-timeout 8s` was killed. The survivors are offered 350 sections a second.

| | Sections a second until the drop | Runs |
|---|---|---|
| Before | 0 | 1 |
| With suspension | 260, falling to 90 | 3 |
| And custody waits for nobody until all have reported | 313 to 351 | 1 |

The middle row was a flaw that the stories had let pass: a home whose backup was the suspended machine could grant its own workers nothing.

## The question for real machines

On machines of unequal speed under `records`, does a slow machine's lag stand out enough to relieve it, are there false suspensions,
and how long do sections stop when one machine dies?

That has not been run.

## What is left

- In the interim every barrier, creation and join waits, though some would not need the silent machine. So do blocks with owned pages.
- A suspension that comes before the last epoch has settled serves nothing, and stops all locks until the machine is back or dropped. So does a second machine that falls silent during the roll call.
- Two silent machines, and so a rack, are not suspended. A backup would have to know of its primary's grants to the whole rack.
- Tokens that rest or are kept at the dead machine still wait for the drop, and workers gather behind them.
- One dead node on a machine that lives is not noticed, since paths lead to machines.
