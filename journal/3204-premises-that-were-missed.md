# 3204. Premises that were missed, and two that were too strict

A tester found six holes in [3201](3201-whatever-was-read.md). The options were weighed by reasoning, and none but the chosen was built.

| Problem | Chosen | Lost |
|---|---|---|
| An unwatched child updates an argument | One that is first read after such a child takes its present version at each checkpoint that follows another. A user's edit in that very interval passes too, as it would natively | To do so for every argument. An edit of the script would then pass in any job that runs a child, which two tests forbid |
| It updates one of over 1,000 other inputs | That checkpoint looks at the others too, for up to 1 s | To look at all, which could pause a job for minutes on a server |
| Over 100,000 inputs | The folders of the rest, with the checkpoint's time. A neighbour's change, or a copy of the folder, has the resume refused. A file server whose clock is behind hides a change for as long. The limit is now 100,000 folders | A hash for each file, since every manifest has them all |
| `.local` and `.cache` | What is read there counts, except in known tools' folders. What is only looked for does not | To count all, since other jobs rewrite such things as a list of fonts |
| A watched child's outputs | A doubt, so the finished job runs anew | To keep their versions. That would spare the run, but a stopped job must not compare them |
| The user's libraries | Their hashes from the job's start, compared only after its end | To make them sources. A stopped job already compares its mappings |
