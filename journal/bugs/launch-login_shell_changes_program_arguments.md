# Over ssh, a login shell that is not POSIX changes the program's arguments, or runs them as commands

- **Found by** an independent test of security.
- **Showed as** the title says. `--hosts`, for a user whose login shell is fish or tcsh. The script needs one of them, and stands in for sshd with `SHELL -c`. With fish, `\\d+` reaches the program as `\d+`, silently and with status 0. After an argument that ends in a backslash, the next is shell code: `'dir\' ' (touch was-run) #'` ran `touch` on the machines. File names from others can be such arguments. With tcsh, an argument with `!` or a newline fails the start, with the untrue advice to check `ssh HOST true`.
- **Cause.** `quoted` in crates/cli/src/launch/nodes/ssh.rs quotes for a POSIX shell, and `Remote::start` puts the program's words on ssh's command line.
- **Fix.** The program's words travel in the first message, and no shell sees them. The command's own path is quoted in a way that sh, fish and tcsh read alike.
- **Test.** `arguments_pass_any_login_shell_unchanged` in `tests/tests/command/remote.rs`.
