# A threads program's child could not open `/dev/stderr`

- **Found by** an independent test of children.
- **Showed as** "No such device or address" from `echo text > /dev/stderr`. The program itself could not open a link to `/dev/stdout`.
- **Cause.** The job's streams were sockets, which Linux does not open by name.
- **Fix.** A threads program's are pipes, since nothing needs to know who wrote each piece, unless `--tag-output` is given. One pipe keeps the order of writes as well as one socket. The question for the real file, and the request to flush, come on a socket beside it.
- **Test.** `a_child_opens_the_jobs_streams_by_name` in `tests/tests/threads/endings.rs`.
