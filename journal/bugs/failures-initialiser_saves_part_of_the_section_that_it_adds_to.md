# An initialiser saved part of the section that it added to

- **Found by** reading each lock of the runtime's under which the program's memory is written.
- **Showed as** a list whose count included the entry of a discarded section. A plugin in whose constructor a thread had died was also never constructed.
- **Cause.** The initialiser's own lock saved all that it stored, and the plugin counted as open before its constructors ran.
- **Fix.** One that stores over the section's bytes is part of that section. The next `dlopen` constructs a plugin again if its constructors' writes were discarded ([1351](../1351-the-runtimes-locks-within-a-section.md)).
- **Test.** `tests/tests/threads/discarded.rs`.
