# Ranks that handed a region over by a pipe saw stale data

- **Found by** the work on file locks between ranks.
- **Showed as** a wrong answer with status 0.
- **Cause.** A rank's pipes and sockets are no publications.
- **Fix.** The job stops when two ranks use the two ends of one ([1471](../1471-channels-between-ranks.md)).
- **Test.** `tests/tests/ranks/channels.rs`.
