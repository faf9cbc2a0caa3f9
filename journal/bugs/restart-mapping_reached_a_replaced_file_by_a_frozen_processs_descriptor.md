# A mapping reached a replaced file by a frozen process's descriptor

- **Found by** `random_writes::a_job_that_is_alone_never_stops`, once. A native replay of its seed showed that the file lacked exactly one run of stores.
- **Showed as** a wrong byte in a mapped file, with no message. A variant that mostly stores to its mapping, and checks that at each step, failed in 2 of the 6 runs in which `main`'s machine was frozen and the file replaced.
- **Cause.** A checkpoint had caught a thread after its look for copies. Its window's trail had a link in `/proc`, which was taken to be dead after going back. But a frozen process on the same kernel still has the old file.
  So stores went to that, or its later bytes came into the mapping.
- **Fix.** `Reach` drops a descriptor of a file that has no name and has been replaced by a copy. The write-back then finds the copy, as it does when the link is dead.
- **Test.** That random test, which seldom meets it. No test holds a thread at that place.
