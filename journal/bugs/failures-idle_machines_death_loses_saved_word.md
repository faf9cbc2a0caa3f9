# Under `stop`, an idle machine took a saved word with it

- **Found by** an independent test of the five promises.
- **Showed as** "data was lost", though no worker had died.
- **Cause.** `main` saves on its private pages without sending them home, and takes no real lock while it is alone. Such a page could then move to another owner.
- **Fix.** The registry is told if `main` has done either. A node's last worker then leaves only once the pages that it took over are at their homes. In such a program, arrays that `main` filled cross the network once more when the threads end.
- **Test.** `a_node_that_falls_idle_sends_home_the_pages_that_it_took_over` in `crates/sim/tests/scripted/promises.rs`.
