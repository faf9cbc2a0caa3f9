# Under `continue`, an exchange took a value that nobody had stored

- **Found by** an independent test of ordered stores.
- **Showed as** a mixture of two release stores' bytes.
- **Cause.** The exchange was shown while its word's lock was held, so its bytes were held back and its page ceded. A store over held-back bytes is made without having the page, and two such diffs were merged.
- **Fix.** A showing first saves what was stored under the locks of atomic words alone, so none of that is held back (`save_atomics` in `runtime/ordering.rs`).
- **Test.** `an_exchange_takes_a_whole_release_store_under_continue` in `tests/tests/threads/atomics.rs`.
