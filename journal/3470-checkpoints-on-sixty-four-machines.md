# A large job's checkpoints, on sixty-four machines

## The question

Entries [3281](3281-one-budget-for-each-machine.md) to [3283](3283-bounds-on-the-interval-and-on-output.md) changed how a large job's checkpoints are begun, drafted and interrupted, and none of that has run on real machines.
One machine has neither the memory nor the links for a `main` that fills 31 GB while 63 others wait. So, for the 63 GB `survey` on 64 machines with default options:

1. When is the whole model first in a checkpoint, how long are the pauses, and how much work is ever at risk?
2. What do those checkpoints cost, against 0.5.0 on the same machines?
3. What does the loss of a machine cost, during the fill and during the shots? And in a program whose threads write tens of gigabytes?
4. With `--data`, does SIGTERM during a checkpoint end the job within 25 s, and does it resume?
