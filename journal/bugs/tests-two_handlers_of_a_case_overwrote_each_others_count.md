# Two handlers of a case overwrote each other's count

- **Found by** repeating the privileged cases.
- **Showed as** a hang of `failures/3_flag_of_a_ranks_second_handler_is_never_seen_if_two_signals_come_together`, in about one run of 100.
- **Cause.** The program's. The second handler interrupted the first between its increment and its store, so the shared count ended as 1. A copy that reported both showed them together in all 6 hangs of 900 runs.
- **Fix.** Each handler blocks the other's signal. The two signals still come together. It then passed 700 runs of 700.
- **Test.** The same case.
