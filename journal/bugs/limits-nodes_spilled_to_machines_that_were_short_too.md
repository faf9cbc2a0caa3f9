# Nodes spilled to machines that were short too

- **Found by** the model that wrote the budget, by reading.
- **Showed as** nothing in a case. One machine that other programs had filled would have been pushed to the level that ends the job, though other homes had room.
- **Cause.** A node spilled its blocks in the order of their addresses, whoever their homes were.
- **Fix.** A home that cannot free its own deficit tells each node that surrenders pages to it. See [3452](../3452-each-page-crosses-once.md).
- **Test.** The simulator's `a_home_that_is_short_is_spared_until_the_job_would_end`.
- **Cost.** Two messages for each such node and shortage.
