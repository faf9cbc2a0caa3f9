# A worker came back on a processor that lacked its instructions

- **Found by** a model that read the code. It was not shown, for lack of unlike machines.
- **Cause.** Nothing compared the processors, though libc chooses its instructions once and registers lie on stacks as `xsave` stored them.
- **Fix.** A saved process has its processor's features, and the job stops with those that are lacking.
- **Test.** `a_worker_is_not_brought_back_on_a_processor_that_lacks_its_instructions`, with a posed `/proc/cpuinfo`.
