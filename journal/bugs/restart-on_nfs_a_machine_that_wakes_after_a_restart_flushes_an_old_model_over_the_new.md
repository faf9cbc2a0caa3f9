# On NFS, a machine that wakes after a restart flushes an old model over the new

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A machine was frozen with a write in its cache. The job went back and wrote a later model, and the machine then sent the old one.
- **Cause.** The lease was checked before each write, but a write that had returned could stay in the machine's cache for any time.
- **Fix.** On NFS, SMB and FUSE each write is sent to the server before it returns. That leaves only the call in progress.
- **Test.** `tests/privileged/restart/1_on_nfs_a_machine_that_wakes_after_a_restart_flushes_an_old_model_over_the_new`.
