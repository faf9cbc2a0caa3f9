# After an `attach` that could not log in, the next says that no such job was started here

- **Found by** a model that tested how jobs are launched.
- **Showed as** a broken promise: see the case for its trigger.
- **Cause.** `Head::dismiss` in crates/warden/src/head.rs takes a failed `attach` for a failed start: it removes the bookmark, and sends `Down::Quit` to every warden. Those that it has reached by then exit. That was seen for one machine of three, when a paused command woke during `attach`. If half have been reached, it would end the job.
- **Fix.** An heir shuns no machine until all have been heard or given up. If it fails, it hangs up without a word and keeps the bookmark.
- **Cost.** None.
- **Test.** `tests/privileged/launch/3_failed_attach_forgets_the_job`.
