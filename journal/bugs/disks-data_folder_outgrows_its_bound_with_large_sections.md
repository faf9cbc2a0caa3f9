# A data folder outgrew its bound with large sections

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** a folder of 363 MB for 60 MB of data.
- **Cause.** The section that crowded the log was not yet confirmed, so the next segment began with a second copy of it, which then counted as live data. The next section landed before the old segment was removed.
- **Fix.** A checkpoint of the log waits until a large change is confirmed, and then writes four times that change in its first batch. That folder now reaches 182 MB.
  Bytes that are both in their pages and with a lock are two pieces, which DISKS.md now says.
- **Test.** `so_it_does_with_large_sections` in `tests/tests/disk/running.rs`.
