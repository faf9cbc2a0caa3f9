# A flag was seen before what its storer's team mate had written in a section

- **Found by** an independent test of ordered stores.
- **Showed as** an old result behind a new flag, between ranks and under `continue`.
- **Cause.** There a section interrupts no reader, and its worker's next showing makes up for that. But another worker could be handed its writes first, and show a flag to the readers of that page alone.
- **Fix.** The first showing after a barrier or a join holds all workers too. A worker that has had a section makes that showing before it publishes for a pipe, a signal or a post.
- **Cost.** Where stores are ordered in those jobs, one more exchange with every machine for each of these. It was not measured.
- **Test.** `a_flag_shows_what_a_team_mate_has_written_in_a_section` in `tests/tests/ranks.rs`.
