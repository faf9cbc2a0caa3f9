# Libraries' constructors ran in another order than the loader's

- **Found by** an independent test of libraries.
- **Showed as** a registry in another order.
- **Cause.** The last library that was ready came first, where the loader goes depth first.
- **Fix.** It goes depth first.
- **Test.** `constructors_run_in_the_loaders_order` in `tests/tests/libraries.rs`.
