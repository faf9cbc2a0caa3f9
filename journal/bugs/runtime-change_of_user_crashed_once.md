# A change of user crashed once

- **Found by** `a_change_of_user_works_once_a_stack_is_shared`, once, in a whole run of the tests on `da73aad4`.
- **Showed as** SIGSEGV in `main`'s process under `--consistency auto`, after 12 of its 20 rounds of a thread's creation, its join, and four calls such as `setgid`. There was no message and no core.
- **Cause.** Not found. It has not been seen in any release.
- **Tried.** About 8,000 such jobs on `c75f1bf8` and 800 on `da73aad4` itself, and 40 on each that make 16,000 such calls while 400 threads end, all under a load of 60 to 150. None crashed. These were ruled out by reading both versions:

  | Guess | Why not |
  |---|---|
  | The runtime's threads read libc's orders from a shared stack | `in_all_threads` moves the call to the private stack in both |
  | Another thread withdraws `main`'s stack meanwhile, as only `da73aad4` can | `main` has shared it at its first `pthread_create` |
  | A thread of the runtime's takes the one private stack too | The list of shared ranges only grows, and its entries are whole when they are counted |
  | Signal 33 reaches a deputy that is ending, or its detachment races with its end | glibc waits for the first. A deputy ends only after its dealer has detached it, and its stack stays in libc's cache |

  A fault of a runtime's thread in shared memory is named, unless that thread has all signals blocked, as glibc has while it starts one. That is the best lead left, but nothing shared was found that glibc touches there.
- **Fix.** None. A failed test now keeps its folder.
- **Test.** The same, unchanged.
