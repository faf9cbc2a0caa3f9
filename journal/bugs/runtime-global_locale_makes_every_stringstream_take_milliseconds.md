# After `std::locale::global(std::locale(""))`, each stream that a thread makes takes milliseconds, so a job of 0.4 s would take half an hour

- **Found by** an independent test of threads programs.
- **Showed as** the title says. Default options, no fault. `main` begins with the usual `std::locale::global(std::locale(""))`, in any UTF-8 environment. Four threads then parse 100,000 lines each with an `istringstream`. Even 1,000 lines each did not end in 20 s on a loaded machine, where they took 0.3 s before. That is over 5 ms a stream, from which the half hour is reckoned. The control leaves the locale alone.
- **Cause.** Threads now have the global locale, whose count lies in the shared heap. Only the classic locale is not counted. Each stream copies and destroys it several times (`ios_base`, `basic_ios::init`, the `streambuf`), and each of those is a trapped atomic on one word that all threads contend for. The job says so: "has done little but atomic instructions for 10s, most of all at std::locale::locale()". Journal 830 expects two atomics a stream, and has no measurement.
- **Fix.** An atomic on the count of a locale that lasts for good changes a private word instead. It still traps: the case takes 5 s on a loaded machine, where 0.3.0 took 0.5.
- **Test.** `cxx_locales_hold_for_every_thread` in `tests/tests/threads/libcs_state.rs`.
