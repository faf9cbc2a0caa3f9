# HDF5 lost the shots of threads that opened its file again on other machines

- **Found by** an independent test of libraries on shared file systems.
- **Showed as** lost data: the file had 2 of 6 shots, with status 0.
- **Cause.** HDF5 finds an open file by its device and inode, and each machine numbers its mounts for itself. So each machine's threads gave the file a cache and an end of their own.
- **Fix.** On a file system like NFS the program is shown a device that is a hash of the mount's place (`remote/coherence/devices.rs`). `main`'s number would have needed a message, and would change when `main` moves. Different files on cloned machines' own disks can still have equal numbers.
- **Test.** `tests/privileged/libraries/2_hdf5_loses_the_shots_of_threads_that_open_its_file_again_on_other_machines`.
