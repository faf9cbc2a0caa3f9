# A rank's `aio_read` of `/dev/urandom` into a region failed

- **Found by** an independent test of files in ranks.
- **Showed as** `EFAULT`.
- **Cause.** Only requests on regular files and block devices were carried out with a private copy.
- **Fix.** So are those on `/dev/null`, `zero`, `full`, `random` and `urandom`. Any other device may wait for the caller, as a pipe may, and is left to libc.
- **Test.** `asynchronous_requests_reach_a_region` in `tests/programs/ranks/files.c`.
