# `isatty` of glibc 2.42 stopped the job

- **Found by** a model that tested the runtime.
- **Showed as** status 70 when a thread asked about a standard stream.
- **Cause.** That glibc uses `TCGETS2` and its three setters, whose arguments were not known.
- **Fix.** They have their rows in `base/signature.rs`.
- **Test.** `a_thread_can_ask_about_a_terminal_as_a_current_glibc_does`.
- **Cost.** None.
