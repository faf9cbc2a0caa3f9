# A resume on fewer machines erased the checkpoint from before a signal

- **Found by** a model that tested the disks.
- **Showed as** advice to give `--resume=before-signal`, which then found nothing.
- **Cause.** Adopted folders were emptied once the machine had its own part of the last checkpoint. And each machine had to have the earlier one for each of its present shares.
- **Fix.** A machine first links every needed share into its own folder. The earlier checkpoint is used if the machines together have all its parts.
- **Test.** `privileged/disks/2_resume_on_fewer_machines_erases_the_checkpoint_from_before_a_signal`. The loss of a machine met the second cause alone: `3_loss_of_a_machine_while_the_program_tidies_up_costs_the_checkpoint_from_before_the_signal`.
