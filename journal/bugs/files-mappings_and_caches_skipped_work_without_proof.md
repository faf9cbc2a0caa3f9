# Mappings and caches skipped work without proof

- **Found by** eight cases in `tests/known_bugs/files`.
- **Showed as** stores that a kill lost or a child missed, mappings with old bytes, and on NFS old names, old bytes and a `flock` with two holders. The status was 0.
- **Cause.** Budgets spared passes and write-backs by their cost, and tokens knew nothing of children or locks.
- **Fix.** [2660](../2660-a-mapping-skips-work-only-on-proof.md) and [2661](../2661-what-tokens-did-not-cover.md).
- **Test.** Those cases, now in `tests/privileged/files`, and `threads/mapped_signs.rs`.
