# An exit handler of a discarded section stayed, and ran twice

- **Found by** an independent test of failures.
- **Showed as** two runs of a handler that a guarded flag let only one thread register.
- **Cause.** The unlock of the handlers' own record saved the entry.
- **Fix.** Its maker also sets a byte within the section. The handlers of `exit`, `quick_exit` and `fork` are passed over if their maker has ended without saving that.
- **Test.** `failures::an_exit_handler_is_discarded_with_its_section`.
