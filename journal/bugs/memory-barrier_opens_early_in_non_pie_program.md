# A barrier opened early in a program that was linked with `-no-pie`

- **Found by** an independent test of the memory model.
- **Showed as** a thread that left a barrier before its mate had arrived, in one run of three.
- **Cause.** The words of seats and biases lay in the first block of the image. Reading ahead backwards from the program's globals reached it, and nodes exchanged those words as data.
- **Fix.** They lie beyond the last page.
- **Test.** `reading_ahead_towards_address_zero_disturbs_no_barrier` in `tests/tests/threads/memory.rs`.
