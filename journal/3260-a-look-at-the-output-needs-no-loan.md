# A look at the output needs no loan

A job that names no mode lends the real file to a program that does more than append, and cannot go back until its next checkpoint. A question counted as that too. Python asks at its start, and SciPy's libgfortran in each thread.

| Option | Verdict |
|---|---|
| Let the spool answer, and set its length right when a loan ends | Lost. With `2>&1`, or a child on another machine, the spool's offset is not the file's. A program that later seeks to what it was told is lent the file, and would write in the wrong place |
| Ask once for the difference, and remember it | Lost, for the same reason: errors move it at any time |
| Have the warden gather the output, measure the file, and add what is held | Chosen |

The two that lost were reasoned through, and not built.

One rule covers `ftell`, `fstat` and NumPy's seek back to where it is: a call that would leave the offset and the bytes as they are is answered from that measure. Until a first loan, `fstat` is still the spool's, since libc makes one in every thread.

While a job is barred its output flows, so bytes could be counted as held and then found in the file too. There the warden has all shown first, which costs such a job nothing.

**Cost.** A round of the wardens for each `ftell` took 1,065 µs on a crowded machine, where the loan had taken 16. So the warden remembers its last answer, and adds what the spool has gained while the file is unchanged. That takes about 100 µs there. With `2>&1`, or while the job is barred, each still takes a round. After a loan has ended, `fstat` gives the right length but the spool's inode, as it does before the first.
