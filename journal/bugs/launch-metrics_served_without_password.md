# `metrics --listen` gives a job's figures and host names to anyone who connects

- **Found by** an independent test of the command.
- **Showed as** the title says. `lockclock metrics --listen 127.0.0.1:9464`, and a plain HTTP request. The control does not listen.
- **Cause.** `crates/cli/src/status/metrics.rs` checks nobody.
- **Fix.** `--listen` needs `--token-file`, whose text a request must bring as its bearer token, or else `--open`.
- **Test.** `metrics_are_served_over_http` in `tests/tests/command/watching.rs`.
