# A wait took a thread's own child for another machine's with the same id

- **Showed as** the wrong child's status.
- **Cause.** Only the last 384 claims to ids are kept, and a thread that had a child with an id was taken to mean that one.
- **Fix.** Before a machine claims a block, it asks the parents of the children that were listed there whether those have been waited for. An id that two children have all the same stops the job, whoever names it.
  The stop alone would have struck a program that keeps one helper while it starts thousands of others.
- **Test.** `privileged/runtime/3_wait_takes_a_threads_own_child_for_another_machines_with_the_same_id`.
