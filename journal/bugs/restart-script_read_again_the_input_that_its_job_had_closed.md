# A script read again the input that its job had closed

- **Found by** an independent test of the standard streams under `restart`.
- **Showed as** shots that were done twice after going back.
- **Cause.** The input's offset was saved only from descriptor 0.
- **Fix.** `main` keeps a descriptor of its own, and every duplicate of that is the input.
- **Test.** `or_has_closed_its_input` and the next in `tests/tests/command/standard_files.rs`.
