# A rank whose handler had jumped out no longer saw others' atomics

- **Found by** an independent test of atomics between ranks.
- **Showed as** a count that stood still for good.
- **Cause.** The handler could begin on top of that of an interrupt, and its jump abandoned that, so no later one was served.
- **Fix.** The program's signals are blocked during that handler, and wait while a rank's first thread serves an interrupt.
- **Test.** `news_still_comes_after_handlers_have_jumped` in `tests/tests/ranks.rs`.
