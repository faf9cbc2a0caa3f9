# `omp_get_max_threads` gave one machine's cores within a region

- **Found by** an independent test of OpenMP.
- **Showed as** work done three times, by a program that took it for its stride.
- **Cause.** The default size of an inner team was kept as the next level's setting.
- **Fix.** The setting is the same at all levels, and the default applies only as an inner team is made.
- **Test.** `omp_get_max_threads_is_the_same_within_a_region` in `tests/tests/command/hosts.rs`.
