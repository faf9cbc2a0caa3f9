# Where a command leads

A child's calls are not seen. So `cat mod*` read an input that nobody compared, and any change during a child's life passed for its own at `--resume`.

| Option | Why it lost |
|---|---|
| A seccomp listener | It forbids setuid children, and fails each `open` of one that outlives the warden |
| `ptrace` | It stops every call twice, and breaks setuid programs, debuggers and LeakSanitizer |
| A preloaded library | It misses static programs, and leaks into containers and remote shells |
| inotify on the whole working directory | It does not say who has read, so another job's own files would stop this one |
| Every word of a script as an input | A log that the script only mentions would stop the job |
| **Follow the command, and ask inotify about what is found** | Chosen |

The losers were reasoned through, and not built.

**Inputs.** The warden follows patterns, variables, `PATH` and the words of small texts, within bounds. A file that is found counts if it was read during the child's life. A later change while any child runs is excused, so a job that is alone goes back as often as before.

**Changes.** One during a child's life is that child's if the command may lead there, or if the search was cut short. Otherwise `--resume` refuses, and names the remedy. That is needless for `make` or `tar`, if the program has not read the file again by its checkpoint.

**Inputs that no argument names.** [1722](1722-what-a-checkpoint-takes-for-granted.md) left them out, since some are replaced on purpose. Now those count that lie in the working directory, are older than the job, and stay unchanged while it runs. That leaves out deliveries, files of orders and shared lists.

**Cost.** Under `--rerun-children`, up to 2,000 `stat`s and 8 listings for each child. With `--data`, up to 1,000 `stat`s at each checkpoint.

**What is left.** A name that a child computes, and any child that a rank starts by `fork`.
