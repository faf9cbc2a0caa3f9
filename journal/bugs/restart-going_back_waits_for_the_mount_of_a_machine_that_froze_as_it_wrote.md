# Going back waits for the mount of a machine that froze as it wrote

- **Found by** repeated runs of the privileged cases.
- **Showed as** a rare failure of `1_on_nfs_a_machine_that_wakes_after_a_restart_flushes_an_old_model_over_the_new`: the job neither went back nor ended.
- **Cause.** If a machine is lost before the log has the end of its last burst, the file is replaced by a copy, unless another program has it open. To find out, the warden called `stat` on every descriptor of every process. That asks each file's server, so any process with a file open on any mount that hangs held the job up. Here it was the frozen machine's.
- **Fix.** A descriptor's device and inode are first taken from the kernel's cache, with `AT_STATX_DONT_SYNC`. Only one that matches gets a `stat`.
- **Wrong guess.** That the case's `pidof` found another run's client. Each run has its own namespace for processes.
- **Test.** `tests/privileged/restart/2_going_back_waits_for_the_mount_of_a_machine_that_froze_as_it_wrote`, whose thread writes until it is frozen.
