# Threads on different machines had the same `gettid`

- **Found by** an independent test of system calls.
- **Showed as** threads that read each other's scratch files, with status 0.
- **Cause.** Each got the id that its own kernel had dealt.
- **Fix.** A thread outside `main`'s process namespace is shown its id with its node's number in the bits above. The calls and the names in `/proc` by which it names itself are given the real one. An id made from the thread's number alone would have been the same in any two jobs.
- **Test.** `threads_have_different_ids_though_their_machines_deal_the_same` in `tests/tests/command/surroundings.rs`.
