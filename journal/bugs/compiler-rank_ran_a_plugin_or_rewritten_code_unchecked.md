# A rank ran a plugin, or rewritten code, unchecked

- **Found by** trying the clauses on code that is not checked.
- **Showed as** lost atomic additions, with status 0.
- **Cause.** `dlopen` was not rebound, and `mprotect` was heeded only from the first region on.
- **Fix.** Both are seen ([3022](../3022-silent-clauses.md)).
- **Test.** The privileged case `compiler/3_rank_runs_a_plugin_or_rewritten_code_unchecked`.
