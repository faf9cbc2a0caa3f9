# A link that leads through `/proc/self` was taken as turned

- **Found by** an independent test of how inputs are compared.
- **Showed as** status 70 for a sound job, after a machine had died.
- **Cause.** What that link says in one warden was compared with what it says in another.
- **Fix.** The system's links are left out.
- **Test.** `tests/privileged/restart/3_link_through_proc_self_is_taken_as_turned_and_stops_going_back`.
