# Cuts that end early

Since [entry 1800](1800-sections-that-are-cut.md), a thread that passed a `shared_ptr` by value within a section, and died there, stopped its job. Yet the count was as before the section, and nothing was left to discard.

| Considered, and only the last built | |
|---|---|
| Hold the change back, and cut when another worker wants it | The holder would have to make a release from any system call or wait, and each contended count would cost a hand-over |
| Log old values, and have the next acquirer undo the changes that nobody has used | Would also cover a statistic that stays raised. It needs a look at the log after each acquire, join and barrier, and a way for a user to cut another's section in the registry. It is the next thing to try |
| End the cut when the section's additions come to nothing | Another thread may have loaded the raised value, and be waiting for the held-back data that it announced. After the death it would find the old data |
| The same, if no other thread has used the word | **Chosen** |

1800 held that a load leaves no trace. But under `continue` all code is marked or trusted, so each atomic load is a call. The changer lists the word in a shared table before it saves the change. Another thread takes it off before it loads or changes the word.
The cut stays if the thread has locked, posted or waited meanwhile, since it may have handed the value over, or if its section had stored to the word.

## What it costs

Only threads under `continue` pay. Each atomic load looks at the table twice. The first use of a word that another thread has changed within a section takes the table's lock, and so does listing one.
Ending a cut takes that lock twice and asks the registry once, and the section's next change asks again.

| Three threads, on a loaded machine; two runs each | Before | After |
|---|---|---|
| 100 sections each that copy one `shared_ptr` | 6.5, 6.2 s | 9.3, 6.8 s |
| 100 that add to one count | 3.2, 2.6 s | 3.5, 4.3 s |
| 50 million atomic loads | 1.0, 1.0 s | 2.2, 2.2 s |
