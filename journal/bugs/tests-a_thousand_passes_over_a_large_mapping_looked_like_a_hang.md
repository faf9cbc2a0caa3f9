# A thousand passes over a large mapping looked like a hang

- **Found by** running the suite on three crowded cores.
- **Showed as** "waited in vain for the locks" in `mapped_signs::so_it_does_a_store_that_leaves_the_files_time_alone`. On 32 cores it took more than one of its five minutes.
- **Cause.** The test's. Its program takes a lock 1,000 times to use up two seconds of credit. Beside another program's mapping each of those must compare 64 MiB, credit or not.
- **Fix.** The program also goes on once it has spent ten seconds and 32 turns on that. The verdict is the same.
- **Test.** The same one.
