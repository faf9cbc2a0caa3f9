# A rank's `getpid` changed when the job went back

- **Found by** an independent test of `restart`.
- **Showed as** a wrong sum with status 0, from ranks that kept results in `scratch.PID`.
- **Cause.** Only threads programs were given their first id.
- **Fix.** A rank is given it too, and its own calls that name that id, or `/proc/ID`, get the real one. The price is that of [853](../853-numbers-that-cannot-be-kept.md): after going back, another program cannot reach the rank by that id.
- **Test.** `a_rank_keeps_its_process_id` in `tests/tests/revival.rs`.
