# A crowded machine runs nothing

Five machines of 16 GB ran a job of 40 MB. Another program left one of them 900 MB, just under the sixteenth that is to stay free. When a second machine died, the job stopped with 70:
`custody::choose_runners` kept each share with its saver and dealt the dead machine's by counts. Only holders heeded `Holding::room`, so the crowded member's `afford` refused.

| Option | Verdict |
|---|---|
| Let the member go ahead when it lacks little | Any threshold only moves the cliff, and the kernel's killer would take a warden with the last copy of a share |
| Leave the crowded machine out of the incarnation | It has the last copy of a quarter of the dead machine's shares, so it must stay until those are sent. That would take a second restart, and a smaller majority |
| **Choose runners within their room** | Chosen. It is all in `custody.rs`, and no message changes |

The first two were reasoned through, and not built.

**What must fit.** A member is sent all that it lacks before it gives up any copy, so those bytes must fit into what it has free now. What it runs must fit into that and the copies that it can give up.
A room of zero is a floor, and not a measurement: the machine may lack any amount. So it runs nothing, and hands over even a last copy. That has a second gain. No copy of the next checkpoint is sent to it,
so checkpoints go on, where they had been put off as too large since the crowding began.

**Spares.** An offer had no room, which counted as endless, and a spare is given all of a lost machine's shares. So a crowded spare ended the job in the same way. Each of its beats now has its room.

**Checks.** The simulator's `afford` had always agreed. With `Twist::Crowded` it refuses on one machine, and the story catches both planted bugs. Of 5,000 seeds one failed, and that one fails without any crowding too:
[a sound machine was left out after an outage](bugs/restart-outage_as_the_job_formed_cost_it_a_machine.md).

**What is left.** A thread that has files on its machine's own disk cannot move, and then the job stops with that reason. A machine that becomes crowded during the restart itself still stops it. New threads are still dealt to a crowded machine.
