# A plugin that was global, brought other libraries or had thread-local data kept its old globals

- **Showed as** a third shot that gave 15150 for 5050, with status 0.
- **Cause.** Lives were counted for each `dlopen` and not for each file, so any load that was not one simple file was left open for good.
- **Fix.** [Each file is counted as libc counts it](../1380-counting-libraries-as-libc-does.md).
- **Test.** `tests/tests/reloading.rs`.
