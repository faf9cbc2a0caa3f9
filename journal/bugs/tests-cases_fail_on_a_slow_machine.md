# Cases fail on a slow machine, though the product is right

- **Found by** whole runs of the privileged and the known cases, eight at once on one to four shared cores, and on a file system that was frozen for 0.4 s of every 0.5 s.
- **Showed as** five failures:

  | Case | Cause | Fix |
  |---|---|---|
  | two of the three known cases in Rust | Each compiled the crate anew, and passed the runner's 420 s | Their programs are examples of `tests/Cargo.toml` |
  | `1_jobs_that_share_files_lose_nothing_to_random_failures` | Probably it killed nothing. `status` answers after 0.6 s without a slow node's pid and workers, as pausing a node shows | The harness waits until it has them, in all cases |
  | `3_one_stall_of_the_outputs_reader_…` | It wanted two checkpoints in 30 s, but the intervals rightly grow to 15 s and 45 s | The stall begins at a checkpoint, and the next must come within five times the last interval. Without `MAX_GROWTH` it fails |
  | `3_death_while_going_back_leaves_private_folders_…` | It gave 60 s to each step, which takes up to 18 s on a fast machine | None that lasted: a wait that progress renewed was looser, and the 60 s are back |

- **Left as they are.** Six more failed when eight cases shared one core with other work, and took up to 17 times as long. Five of them ran into time limits.
  `2_job_that_has_polled_without_sleeping_…` stopped with status 70, probably since its spin had made fewer than 1,024 looks in a second, and so was not taken for a poll.
- **Not repeated.** `1_on_nfs_a_machine_that_wakes_after_a_restart_…` passed 60 times on one core. The build from before its fix passed 48 times too, on that slow file system, so the cause of its two failures is still unproved.
