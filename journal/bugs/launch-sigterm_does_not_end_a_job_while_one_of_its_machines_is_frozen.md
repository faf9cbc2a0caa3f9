# SIGTERM did not end a job while one of its machines was frozen

- **Found by** an independent test of the passing on of signals.
- **Showed as** a job that stayed for the failure timeout.
- **Cause.** The dying program waited for that machine, to flush and write its mappings back.
- **Fix.** It gives up after 8 s in which it has done no work.
- **Test.** The case of this name in `tests/privileged/launch`.
