# Going back guessed what children had read and changed

- **Found by** cases with a computed name, a rival during a child's life, no inotify, and a script that reads its list beside the job.
- **Showed as** status 0 with the next job's input, a rival's write erased, a half-written file among the results, or shots done twice. A child's `kill` missed a program that had gone back, and the last checkpoint kept the answer of a child that had taken SIGTERM by `sigwait`.
- **Cause.** A child's calls were not seen, so arguments and times stood in for them.
- **Fix.** [Children are watched](../2601-watching-children.md), and excused for nothing that they were not seen to do.
- **Test.** `revival::watched_children`, `revival::childrens_inputs`, and those cases in `tests/privileged`.
