# SIGTERM from `kill` reached the handler of a program that had a child

- **Found by** an independent test of the fixes to `--data`.
- **Showed as** a result that was cut short, with status 0, at once or after `--resume`.
- **Cause.** A sender that was gone counted as the program's own whenever the program had a child. The warden was not told of that doubt if the signal was still pending, and heeded it only if it had the signal itself, and not just the command.
- **Fix.** A sender that is gone has been reaped, so it is the program's own only if it was a child, or if a descendant has reaped some process, which its count of children's faults shows. The doubt is told for a pending signal too, and when a child is reaped, and it spoils the last checkpoint whoever has asked for that. An outsider's signal to the program alone can still reach its handler while a script is its child ([LIMITS.md](../../docs/reference/LIMITS.md)).
- **Test.** `a_sigterm_from_an_outsider_that_has_gone_is_kept_from_a_program_with_a_child` in `tests/tests/disk/checkpoints.rs`.
