# A named `std::locale` that `main` made says in a thread that "é" is no letter

- **Found by** an independent test of threads programs.
- **Showed as** the title says. `main` makes `const std::locale utf8("C.UTF-8")`, and a thread uses that object. `classify`: `std::isalpha(L'é', utf8)` is false, with status 0 and no message. `upper`, `read`, `write`: `std::toupper`, and a wide file stream that is imbued with it, stop the job with a message about `regex_t` and `fmemopen`. The script accepts a stop. The wrong answer showed in 2 of 2 runs, and the control (`main` uses the locale) in 0 of 8.
- **Cause.** `ctype<wchar_t>` keeps `wctype_t`s, which point into the locale's file. libc has mapped that privately, at an ordinary address of `main`'s process. In the thread's process something else lies there, so nothing faults.
- **Fix.** A `locale_t` is a replica at addresses of the job's, which each process builds at its first touch ([830](../830-libcs-state.md)).
- **Test.** `cxx_locales_hold_for_every_thread` and `a_locale_outlives_its_thread_and_works_in_all` in `tests/tests/threads/libcs_state.rs`.
