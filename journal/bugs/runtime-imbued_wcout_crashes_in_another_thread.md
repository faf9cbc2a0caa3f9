# `wcout.imbue` does not reach the stream's buffer in other threads, so the first accent that one prints is a segmentation fault

- **Found by** an independent test of threads programs.
- **Showed as** the title says. Default options, no fault. The usual way to print wide text: `sync_with_stdio(false); wcout.imbue(locale("C.utf8"));`. A thread prints `L"héllo"`, and is killed by SIGSEGV. It is the same with `locale::global` and `wcout.imbue(locale())`, and `main` crashes if the thread did the imbuing. In the control `main` does both.
- **Cause.** A thread that followed an `imbue` left its own buffer with the classic `codecvt`. The conversion threw within the runtime's flush, where nothing catches.
- **Fix.** The locale of a stream's own buffer is a part of its format, and wide buffers are flushed through their streams, which catch a failed conversion.
- **Test.** `a_wide_stream_converts_by_its_locale_in_every_thread` in `tests/tests/threads/libcs_state.rs`.
