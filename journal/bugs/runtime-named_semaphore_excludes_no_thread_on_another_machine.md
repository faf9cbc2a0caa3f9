# A named semaphore excluded no thread on another machine

- **Found by** an independent test of locks.
- **Showed as** a count of 30 for 90, with status 0.
- **Cause.** Each machine made its own semaphore of that name.
- **Fix.** The job lists where each name has been opened, and stops if a thread opens it where that is another object. So it does for message queues and System V keys.
- **Test.** The case of this name in `tests/privileged/runtime`.
