# A draft fetched back what `main` had spilled

- **Found by** a model that tested the limits of size.
- **Showed as** a first checkpoint that was unfinished after 142 s on 64 machines, and as over 200 MB that came back to `main`'s machine in a small case.
- **Cause.** Pages were dealt once, and the reader fetched each that had left since.
- **Fix.** It leaves those unread, and a further round deals them to their homes. See [3283](../3283-bounds-on-the-interval-and-on-output.md).
- **Test.** `tests/privileged/limits/2_draft_fetches_back_…`, in which about 10 MB now come back.
- **Cost.** One more question to the nodes for each 4 MB of a draft.
