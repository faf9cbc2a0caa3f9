# SIGTERM was lost if the job went back before the program had died of it

- **Found by** an independent test of the passing on of signals.
- **Showed as** a job that ran on.
- **Cause.** A signal that is given again was dropped if the program had no handler.
- **Fix.** One that asks for an end is never dropped. So it also ends a program that has gone back to before it had its handler.
- **Test.** The case of this name in `tests/privileged/restart`.
