# `--key-file /dev/urandom` filled the memory

- **Found by** an independent test of the operator's tools.
- **Showed as** a command that grew and said nothing.
- **Cause.** A key was read to its end.
- **Fix.** One of over 64 MB is refused.
- **Test.** `tests/privileged/launch/3_key_file_that_is_dev_urandom…`.
