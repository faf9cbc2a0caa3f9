# A job that gave root up hung, or took its own file for a stranger's

- **Found by** an independent test of `restart`.
- **Showed as** no end after `setuid` and a write, or a stop with an untrue reason.
- **Cause.** The warden knows only its own user.
- **Fix.** The change is [logged as irreversible](../1362-ids-and-users-after-going-back.md) before it is made.
- **Test.** The two cases on giving root up in `tests/privileged/restart`.
