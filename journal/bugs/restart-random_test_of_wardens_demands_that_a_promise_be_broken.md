# The random test of wardens demands that a promise be broken

- **Found by** a longer run of that test, at seed 491.
- **Showed as** "all have started again, and form no job".
- **Cause.** All three machines had started again, and the first died once more before a job had formed. Another had promised itself to that warden. It cannot tell whether a job formed, so it never promises again, and that is what keeps two jobs from forming. The check did not allow for it.
- **Fix.** The check excuses just a warden whose promise is to a founder that has died.
- **Test.** `the_first_machine_may_die_again_before_a_job_has_formed`.
