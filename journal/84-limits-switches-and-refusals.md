# Limits as settings, bugs as switches, and messages that cannot be right

## Shrunk limits and planted bugs

Both were patches, applied to a copy of the tree. Each of the 29 bugs needed a build of its own, so CI ran none of them,
and a patch stopped applying as soon as a line near it changed.

**Limits** are now one type, in the job's settings. Each is declared once, with its usual and its shrunk value. With the usual
ones, 200 seeds without faults and 200 with them gave exactly the counts that they gave before. Seeds with disks changed
their meaning, because the settings are stored on disk and the records became longer.

For the **bugs** there were three options.

| | Builds | When the code moves |
|---|---|---|
| patches, as before | 29 | they fail, and only when someone runs them |
| a condition inside the right code, such as `a && !planted(X)` | 1 | the compiler checks them, but every reader must think them away |
| a line beside the right code (kept) | 1 | the compiler checks them, and a reader can skip or delete the line |

The line is always compiled, behind a constant that is false, so a rename cannot leave it behind. The feature that makes
the constant true refuses to compile without debug assertions, which keeps it out of any release build.

The hunt takes four kinds of run in turn: with and without faults, at usual and at shrunk limits. It stops at a bug's first
failing seed, and then runs that seed without the bug, since a seed that fails anyway proves nothing. All 29 were caught, in
944 s of processor time (240 s on four threads of a loaded machine). That would be about 30 s on 32 cores, plus one build.
Four bugs take nearly all of it: `orphans-left` at seed 1,971, `token-forgotten-dirty` at 637, `release-before-its-causes` at 328
and `refusal-reused` at 311. The other 25 fall by seed 50.

## Inconsistent messages

The fuzzer stopped at the decoder. A message that decoded went straight to the handlers, where a peer could trip an
assertion, or name 2<sup>50</sup> pages in an extent of a few bytes and have the node make an entry for each block.

**Return a `Result` from every handler.** That touches every handler, and an error found halfway leaves the state half changed. Not built.

**Check first** (kept). Three questions are asked before any handler runs, and the handlers' assertions stay what they were:

1. Does the message make sense in itself (`wire/form.rs`)?
2. Does the view give these two nodes the roles that it needs (`wire/route.rs`)?
3. Does it fit what the receiver knows (the `expects` methods)?

A node that refuses a message leaves the job, since a link must not lose one. That may be the sound node of the two, but
dropping the other would need the voters to take one node's word.

An extent is bounded where it is made, at 64 MB. Bounding it by `--memory` would have been wrong, since a program's globals lie outside that.

**A wrong guess.** The first version also refused a confirmation for more of a log than the copy had. The simulator, which fails
on any refusal, showed in 4 seeds of 3,000 that this is sound: the last copy tells a new copy directly, and can be
quicker than the chain. That check guarded no assertion, and was removed. A wrong check kills a healthy node, so
each new one needs some thousands of seeds with faults. On the final checks, 21,000 seeds passed.

The fuzzer's target `peers` runs a small program on three engines, and forges, changes, repeats, loses and misdirects
their messages, before and after a change of view. It found no crash in 1.2 million inputs.

**Not covered.** The messages that open data folders (`replication/startup.rs`) are neither checked nor fuzzed, except that a
job without `--data` refuses them. Nor does any check notice a message that is wrong but plausible.
