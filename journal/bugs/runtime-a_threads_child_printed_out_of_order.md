# Under `restart`, a thread's child printed out of order

- **Found by** an independent test of the runtime.
- **Showed as** headers and bodies that had changed places, with status 0.
- **Cause.** A thread's output goes by way of `main`'s machine, and its child's through its own machine's warden.
- **Fix.** The initiator gathers every machine's output before such a child starts, and after a wait ([1761](../1761-gathering-held-output.md)).
- **Test.** `a_threads_child_prints_in_its_turn_though_output_is_held`.
