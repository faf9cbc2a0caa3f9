# The next holder saw half the section of a rank that had called `exec` in it

- **Found by** an independent test of the core.
- **Showed as** a debit without its credit, and status 0.
- **Cause.** An atomic had saved the section so far, and only an exit bars such a lock.
- **Fix.** The rank stops with the reason instead (`before_exec` in `runtime/exit.rs`). An `exec` may fail, and a mark could then not be taken back.
- **Cost.** Such a rank is stopped even if nobody would have wanted its lock.
- **Left.** A raw `execve` or `exit_group`, and a section that another thread begins just as `exec` is called.
- **Test.** `an_exec_stops_the_job_only_if_part_of_an_open_section_is_saved` in `tests/tests/ranks.rs`.
