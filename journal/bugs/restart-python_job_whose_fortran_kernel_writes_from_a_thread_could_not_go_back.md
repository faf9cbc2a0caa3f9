# A Python job whose Fortran kernel wrote a file from a thread could not go back

- **Found by** an independent test of numerical libraries.
- **Showed as** status 70: "the runtime itself touched shared memory".
- **Cause.** `main`'s deputy read the shared environment for the numbers of the standard units. And libgfortran called `free` by the executable's stub, whose table shares a page with the program's globals.
- **Fix.** The numbers come from the process's first environment, and libgfortran bypasses the stubs as libc does.
- **Test.** `tests/privileged/restart/2_a_python_job_whose_fortran_kernel_writes_a_file_from_a_thread_cannot_go_back`.
