# A rename stays one request

[3262](3262-gates-on-a-file-server.md) fenced a rename on a file server by moving the file into a gate and out again (ce307cf2), and hid the gap from the job's threads by a token (dc330972). A tester broke that in about an hour, with no failure at all.

| The program | What it got |
|---|---|
| Updates a file as Git does, by renaming its lock over it, beside another program | 58 of 98 updates, or 45 of 56 with no added delay |
| Threads take a lock by `O_EXCL`, and rename it to the result | 40 tables made for 20 |
| A thread removes a folder if it is empty, while its only file is renamed | `EIO`, and the file in a hidden folder |

**My wrong guess** was that the gap is like a client's stale cache. But `O_EXCL` and `rmdir` go to the server, and lock files rely on just that. I had also taken `ENOENT` for the only way to learn that a name is free.
Every test had asked what a late request does, or what one call returns. None had a rival that acts on the freed name.

**The rule.** With no failure, nobody can see a state of names that the native calls could not give. A stop after a failure costs time, and this lost data.

| Option | Verdict |
|---|---|
| Have creations and listings wait for the token too | Lost. Ranks, children and other programs have no tokens |
| Fill the new name by a link, and then free the old one | Lost. Both names exist for a moment, and two programs can both win a task that is claimed by a rename. A folder cannot be linked |
| Gate only where the old name is no lock | Lost. Nothing tells how another program uses a name |
| Keep the gate for `rmdir` | Lost. It moves a folder that has just been given a file, and then puts it back |
| Keep the gate for `unlink` | Lost, narrowly. It moves a folder that has just taken the file's name, and the file's other links count one too many for a moment |
| One plain request, with a receipt | Chosen |

Those that lost were reasoned through, and not built. A request that is atomic names only the user's two folders, so I know no fence for it that leaves those alone.

**What stays.** A creation changes the user's folder by one `link`, which fills the name or fails as `O_EXCL` would. A `chmod` is one request. Two traces remain, though neither is a state of the program's names:
a new file has two links and its owner's rights for a moment, and each gate is for a moment a hidden entry of its folder, as a stash can be.

**Cost.** A machine that falls silent within a rename or a removal stops the job, as in 0.5.0. Two cases in `tests/known_bugs/restart` show it. The second step, its recovery and the tokens are deleted.

**A fault of the imitation.** The test of the lock file then stopped with `EIO` in 6 of 74 runs. The imitated client looked a name up twice, and a rival's rename in between left it a file with no handle. With one lookup, 147 of 147 passed.
