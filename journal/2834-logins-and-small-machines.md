# 2834. Many logins, and a machine that is too small

**Logins.** A jump host's sshd turns connections away beyond ten that have yet to log in, so they are begun eight at a time if `ssh -G` shows a proxy. Wardens get their first message only when the logins are over, since they wait a minute for each other.

| Option | Verdict |
|---|---|
| A tree of logins | Machines would need keys to each other. Not built |
| One shared connection to the jump host | lockclock cannot give options to that hop, and all machines would hang on one connection |
| Wait without end for a login | A home folder that hangs would hang the job with no word. So five minutes, and a remark after 12 s |

**Too small.** If all machines are alike, dropping one that has run out only makes the next run out, and the message that says how many are needed is lost. So only one with under three quarters of the median memory leaves. Under `continue` its ranks would die with it, and no launcher knows all sizes; nothing is built there.

**`attach` is not built.** Wardens end when their command hangs up, which is what makes `kill -9` end a job. To outlive it they would have to hold output and errors, and settle how much the dead command had shown.
