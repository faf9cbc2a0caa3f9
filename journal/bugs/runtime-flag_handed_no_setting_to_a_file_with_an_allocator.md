# A flag handed no setting to an unmarked file that has an allocator

- **Found by** reading which files `trust/reentry.rs` leaves out.
- **Showed as** the old precision of `std::cout`, in a thread that had polled a flag, if the plain executable defined `malloc`.
- **Cause.** A thread follows settings at the fault that its unknown code takes after an interrupt. A file with an allocator, or with stubs, never got that fault, for fear that the runtime's own threads might run it.
- **Fix.** Those threads cannot run a file whose globals are shared, and already pass its allocator and stubs by. So every such file takes the fault. If libc has called the wrapper, the thread does not follow there, and the file is closed again as the wrapper returns.
- **Test.** `a_flag_that_unmarked_code_polls_hands_over_the_locale_and_the_time_zone`, and `privileged/runtime/3_flag_hands_over_no_format_of_cout_to_an_unmarked_file_that_has_an_allocator`.
