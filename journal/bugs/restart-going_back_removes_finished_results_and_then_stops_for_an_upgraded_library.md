# Going back removes the job's finished results, and only then finds that a library was upgraded and stops

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A library was replaced while the job ran. Going back removed three finished shots, and then stopped for that library.
- **Cause.** The files were undone first, and each worker's program and libraries were compared only as it was brought back.
- **Fix.** Each member compares those of the workers that it is to run before any file is changed.
- **Test.** `tests/privileged/restart/2_going_back_removes_finished_results_and_then_stops_for_an_upgraded_library`.
