# No checkpoint was ever taken with glibc 2.42 on Linux 6.13

- **Found by** a model that tested newer systems.
- **Showed as** "the main thread cannot be saved: Input/output error" at every attempt.
- **Cause.** glibc puts a guard region below each thread's stack. The pagemap shows such a page as swapped, so the warden tried to read it.
- **Fix.** Guards are listed in the blueprint, and installed again, or protected where the kernel has none. Linux 6.13 and 6.14 do not mark them. The warden finds that out with a guard of its own, and only there takes a swapped page that cannot be read for one. That path has not been run.
- **Test.** `the_kernel_is_told_again_what_it_kept_for_the_process_and_each_thread` in `tests/tests/revival/surroundings.rs`, and `new_glibc` in `tests/tests/systems.rs`.
