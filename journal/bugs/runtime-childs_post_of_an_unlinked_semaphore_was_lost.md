# A child's post of an unlinked semaphore was lost

- **Found by** an independent test of the fix for tqdm's locks, which brought it in.
- **Showed as** a parent that missed the `sem_post` which its child had made between `fork` and `exec`.
- **Cause.** The semaphore had been replaced by one in the shared heap, of which a child has only a copy.
- **Fix.** The job stops with the reason when such a child uses one. 0.3.1 gave the native answer there; a semaphore that keeps its name still does.
- **Test.** The scene `fork-semaphore` of `tests/programs/threads/descriptors.c`.
