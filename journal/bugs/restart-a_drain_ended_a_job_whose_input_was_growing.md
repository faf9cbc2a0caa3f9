# A drain ended a job whose open input was growing

- **Found by** a model that tested changes of machines.
- **Showed as** status 70, with "it is not as long as it was", though nothing had failed.
- **Cause.** The worker and the warden compared each open input with the checkpoint, though a change that loses no work reads nothing again.
- **Fix.** After such a change an unlocked file need only be the same file. After a failure the worker lets the same file have grown, and leaves that verdict to the warden.
- **Test.** `an_open_input_may_grow_or_be_rewritten_during_a_drain`.
- **Cost.** One `name_to_handle_at` for each open file at each checkpoint.
