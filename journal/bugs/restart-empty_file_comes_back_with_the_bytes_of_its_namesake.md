# An empty file came back with the bytes of a later one

- **Found by** running the scene `shuffle` of `tests/programs/set_back.c` with other seeds.
- **Showed as** a wrong answer with status 0. The program removed an empty file, renamed its folder, and wrote a file of the same name there. After going back the first had the second's bytes.
- **Cause.** The folder was renamed back with the later file in it. The log has no bytes of an empty file, so that name did not count as rewritten, and its length was left alone.
- **Fix.** A name that the job has taken away in a folder which it has renamed gets its old length too.
- **Test.** `an_empty_file_comes_back_empty_though_its_renamed_folder_has_another_of_that_name` in `tests/tests/restart.rs`.
