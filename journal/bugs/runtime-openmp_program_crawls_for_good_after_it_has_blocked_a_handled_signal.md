# An OpenMP program crawls for good after it has blocked a signal that it handles

- **Found by** an independent test of threads programs.
- **Showed as** a million serial `critical` sections that took minutes, after a tenth of a second with all signals blocked.
- **Cause.** An idle thread might have been given the signal, so `main` stopped eliding its locks. Nothing began that again.
- **Fix.** `main` is single again at its next unlock, or at the end of a region, if it has unblocked the signal and none was ever offered to another thread. No other has then run the program.
- **Left.** A program whose idle threads may really get a signal stays slow. That is a known bug.
- **Test.** `the_serial_part_takes_no_lock_in_earnest_after_it_has_unblocked_a_signal` in `tests/tests/openmp.rs`.
