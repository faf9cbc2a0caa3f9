# A Python job whose Fortran kernel wrote a file from a thread could not go back

- **Found by** an independent test of numerical libraries.
- **Showed as** status 70: "the runtime itself touched shared memory".
- **Cause.** The executable's copy of `environ` lies on a shared page. `main`'s deputy read that for the numbers of the standard units, and by `dlopen` whenever it first looked one of libgfortran's functions up. And libgfortran called `free` by the executable's stub, whose table shares a page with the program's globals.
- **Fix.** The numbers come from the process's first environment, the functions from the library's own table of symbols, and libgfortran bypasses the stubs as libc does.
- **Test.** `tests/privileged/restart/2_a_python_job_whose_fortran_kernel_writes_a_file_from_a_thread_cannot_go_back`.
