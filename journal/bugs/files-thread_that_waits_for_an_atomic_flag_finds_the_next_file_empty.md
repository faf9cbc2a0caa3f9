# A thread that is handed a rewound or new `FILE` through an atomic counter finds it empty

- **Found by** an independent test of files.
- **Showed as** 0 lines of 1,000, with status 0. A thread had read `main`'s stream to its end, and polled a counter while `main` rewound it.
- **Cause.** A proxy keeps its end-of-file flag, and was dropped only when its thread synchronised by a call.
- **Fix.** Proxies are also dropped at each sleep or yield, and at the first `fgets`, `getline` or `fscanf` after an interrupt ([811](../811-what-a-flag-hands-over.md)).
- **Test.** `a_flag_hands_over_a_stream_that_has_been_rewound` in `tests/tests/threads/atomics.rs`.
