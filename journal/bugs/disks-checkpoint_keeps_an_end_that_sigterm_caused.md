# A checkpoint kept the end of a pipe that SIGTERM had caused

- **Found by** independent tests of SIGTERM with `--data`. The third way was found by reading.
- **Showed as** a resumed job that ended with 0, having used three of six traces.
- **Cause.** An end counted only if the warden's own machine had the signal, and not if only the command had. It counted only if a read had waited for it. And a periodic checkpoint could be committed between the end and the signal.
- **Fix.** The end of a pipe or socket, and a child's death by SIGTERM, count with the command's signal too. A pipe has ended if it shows a hang-up when it is read or closed. A checkpoint that has a doubtful end is committed only once it is too late for a signal to have caused that, while the program runs on.
- **Test.** `tests/tests/disk/producers.rs`.
