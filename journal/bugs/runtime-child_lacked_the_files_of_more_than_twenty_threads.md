# Under a hard limit of 1,024 descriptors, a child inherited the files of only some 20 threads

- **Found by** an independent test of the fixes to children.
- **Showed as** a warning for each further thread, and a child that lacked its descriptors.
- **Cause.** The parent kept a connection open for each owner, and the runtime has only 24 numbers under that limit.
- **Fix.** All owners connect to one inbox, and the child accepts them one at a time. That takes two numbers.
- **Test.** `a_child_inherits_the_files_of_many_threads_under_the_usual_limit_on_descriptors` in `tests/tests/threads/endings.rs`.
