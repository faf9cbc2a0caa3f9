# A linked library without RELRO stopped the job

- **Found by** a model that tested libraries.
- **Showed as** "the runtime itself touched shared memory".
- **Cause.** Its dynamic section lay on a shared page, and symbols are looked up where no fault may come. So did the first values of its thread-local data, which each new thread of the runtime's copies; the first fix missed those.
- **Fix.** The runtime and the loader read private copies (`base/image/dynamic.rs`).
- **Test.** `a_linked_library_needs_no_relro`.
- **Cost.** Half a kilobyte for each such file. It relies on the place of `l_info`, and the order of the fields after `l_tls_initimage`, in glibc's `link_map`.
