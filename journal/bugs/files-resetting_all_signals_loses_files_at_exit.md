# A program that set every signal lost its threads' files at exit

- **Found by** an independent test of files and output.
- **Showed as** an empty file.
- **Cause.** It replaced the handler of the signal by which a worker hears of the end.
- **Fix.** The runtime takes that signal first, it cannot be blocked, and `SIGRTMAX` is one less.
- **Test.** `exit_flushes_the_threads_that_run_whatever_the_program_has_done_to_its_output_and_signals` in `tests/tests/threads/endings.rs`.
