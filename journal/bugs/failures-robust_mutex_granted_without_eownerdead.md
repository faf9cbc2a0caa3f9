# A robust mutex whose holder had ended was granted with 0, and without its writes

- **Found by** an independent test of lock calls.
- **Showed as** a wrong answer and a warning.
- **Cause.** The attribute was ignored.
- **Fix.** A thread that ends unlocks its robust mutexes, and lists them. Their next holders get `EOWNERDEAD`, or `ENOTRECOVERABLE`. No lock call looks at the list until a thread has ended so.
- **Test.** `a_robust_mutex_tells_its_next_holder_that_the_last_has_ended` in `tests/tests/threads/failures.rs`.
