# Under `restart`, a wrong key, other options or another build was not named

- **Found by** an independent test of `--host-index`.
- **Showed as** a general hint, and after a minute "too many machines do not answer".
- **Cause.** The wardens' handshake fails alike for all three, and the nodes had not been started yet.
- **Fix.** A warden whose handshake is refused sends a node's hello, from which the other tells the cause. That says so after 5 s, and again when it gives up. It still waits its minute, since anyone could send a hello. A build from before this sends none, and gets the old hint.
- **Test.** `hosts::a_job_that_restarts_names_all_three_too`.
