# A revived `main` filled its machine, and the job stood still for half a minute

- **Found by** a model that ran the 63 GB `survey` on 64 machines, and killed `main`'s during the fill.
- **Showed as** a minute without any checkpoint, and then a pause of 32 s. The digest was right.
- **Cause.** The new node did not know of the model's allocation, and so spread nothing until it was full. The job gave its checkpoint up, and the early one that follows had no draft.
- **Fix.** A revived worker tells its node of its vast blocks again, and a large job's early checkpoint drafts. See [3450](../3450-drafting-in-rounds.md) and [3452](../3452-each-page-crosses-once.md).
- **Test.** `tests/privileged/limits/2_revived_main_…`, in which the fullest machine has 500 MB where it had 1,314, and `2_early_checkpoint_after_a_child_…`, whose pause fell from 20 s to 0.06.
