# Holders by room

## The problem

Each share's second holder was fixed for an incarnation. A machine that `main` had filled had no room for its part, so every attempt was refused, after its pause.

| Option | Verdict |
|---|---|
| Choose before the pause, from the pages that may have been written | The plan. That count includes unchanged pages and zeroes, and lacks the workers' private memory, so it would refuse checkpoints that fit. Not built |
| **Choose once the shares are composed** | Built (`restart/placement.rs`). Sizes are exact then, and the workers already run. An attempt is refused only if the machines together have no room, and its pause is short by now |

Savers are still chosen before the pause, by `deal_pages`.

- A share moves if its holder would lose over half of its room, and another member would keep twice as much. It is then sent whole, so it does not move back.
- A machine whose free part is under three quarters of the median's is *filled*. It saves none of a draft, and is given no share that must be sent whole. By default a machine gives its copies up when the program needs the memory, and that bars the job. So `main`'s machine should have none while `main` may still be growing.
- With under half of the median's it is *cramped*, and hands over what it has: its second copies move, and its own pages count as written, so that the draft gives them to others. This was not in the first build.
  Among some thirty jobs that each lost a machine, one was barred by then, for 150 MB that `main`'s machine had saved while it was still empty. A `main` that fills 800 MB of 1,024 in three steps lost its checkpoints at 540 MB before holders were chosen, at 800 without the handing over, and with it in 2 runs of 20.
  What passes through a warden takes room too, so a machine with under 512 MB to spare now has fewer pieces on their way.
- No move puts both copies into one rack.

Going back needed no change, since it finds each share by the votes.
