# A client without the token stalled `metrics --listen`, and filled its memory

- **Found by** an independent test of the operator's tools.
- **Showed as** no answer for the token's holder, and a process of 150 MB.
- **Cause.** `tiny_http` drained bodies in the one thread that answered, and bounded no line.
- **Fix.** A server on `httparse` reads at most 8 KB of a head within 10 s, and no body. A 65th connection closes the oldest.
- **Test.** `tests/privileged/launch/3_client_without_the_token…`.
