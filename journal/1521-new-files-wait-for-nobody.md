# New files wait for nobody

Every member logged a file's name before it was made. PyGRT's 1,500 small files took 14.5 s on 16 machines ([1464](1464-threads-halt-together.md)).
Without that round, a machine that dies leaves files that the log does not name, and going back cannot tell those from another program's.

| Option | |
|---|---|
| Take all that is in a new directory for the job's | Removes the results of a job that shares the directory, which was a bug once |
| Mark each file with the sticky bit until it is logged | Two jobs' marks look alike, and the program sees the bit |
| An attribute on the file | It cannot be set as the file is made |
| A journal in a file beside it | The program lists it, and cannot remove that directory |
| **The records themselves, in an attribute of the directory** | Chosen. It is written before the change, lies on the same file system, and is in no listing |

The records go to the log beside the program, and going back first gathers those that have not arrived. Anyone who may write in the directory could forge one, so they are authenticated.

The first design appended them to the log as they came. But a thread elsewhere can open the new file and log it first, as an old one, which would then come back. So each goes in at the position that the log had when its file was looked at.

Each `write` also asked the warden, which woke all its threads. A worker is now told that a file is new, and asks no more.

`small_files 100 15 10000` on four emulated machines 2 ms apart, three runs by turns on a computer with a load of 100:

| | A file, µs | A write of 4 KB, µs |
|---|---|---|
| Native | 20 to 57 | 3 to 6 |
| `stop` | 90 to 193 | 33 to 118 |
| `restart` before | 6,848 to 7,214 | 306 to 870 |
| With deferred records, and only a file's first write announced | 435 to 836 | 30 to 101 |
| And not even that | 385 to 689 | 13 to 27 |

At 20 ms apart a file took 804 µs, where it took 763 at 2 ms in the same minute.

Does that hold on real machines? On 16 of four cores, PyGRT took 24.0 s before, and 9.05, 6.02 and 5.85 s after, from launch to exit and with one digest. `main`'s last phase, with the files, fell from 15.8 s to 0.7.
The old run also had 1.4 s of checkpoints, and its build lacked some other changes.

**Left.** A file still takes a message to the warden, which resolves its name through `/proc`. With `--data`, and where directories have no attributes, each takes a round. Only local file systems were tested.
