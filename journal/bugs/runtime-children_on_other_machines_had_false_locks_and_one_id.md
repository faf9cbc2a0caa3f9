# Children on other machines had false locks, or one id

- **Showed as** a child that got a held lock or was refused a free one, and as statuses that were the wrong way round.
- **Cause.** The child locked a stand-in. Two machines had dealt one id.
- **Fix.** [The job stops before such a lock](../2671-a-childs-lock-on-a-stand-in.md), and [machines claim their ids](../2672-machines-claim-blocks-of-ids.md).
- **Test.** The privileged cases `runtime/3_child_on_*`, `3_child_with_a_stand_in_*`, `3_children_that_start_together_*` and `3_third_threads_wait_*`.
