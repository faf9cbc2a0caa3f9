# A job's script overwrote what `main` wrote to an inherited file after it had moved

- **Found by** an earlier check of going back, which left a case in `tests/known_bugs`.
- **Showed as** a table that lacked a shot, with status 0, under `--host-index`.
- **Cause.** On another machine `main` has another open file, so the first script's offset stayed behind.
- **Fix.** `main`'s warden keeps a descriptor of each such file, and sends the offsets to the first machine at the job's end (`launch/restart/offsets.rs`). Wardens have one more message for that. Moving the descriptor to the file's end needs none, but is wrong for a list, or after `pwrite`. Several ranks are left as they were, and so is a command that gives up before the job's end.
- **Test.** `the_first_machines_script_goes_on_where_main_has_ended_on_another` in `tests/tests/revival/inherited_offsets.rs`.
- **Then.** An independent test found that this rewound a list which only the script had read, while a child ran. Such a file now counts as unused until it moves again (`but_not_in_a_list_that_has_moved_only_while_a_child_ran`).
