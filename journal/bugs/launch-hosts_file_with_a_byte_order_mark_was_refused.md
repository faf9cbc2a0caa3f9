# A hosts file with a byte order mark, or a comment in Latin-1, was refused

- **Found by** an independent test of the operator's tools.
- **Showed as** a host that could not be found, under a name that looked right.
- **Cause.** The file had to be bare UTF-8.
- **Fix.** It is decoded by its mark. A count or a word such as `slots=4` is named, where a number was taken for an address.
- **Test.** `tests/privileged/launch/3_hosts_file_with_a_byte_order_mark…`.
