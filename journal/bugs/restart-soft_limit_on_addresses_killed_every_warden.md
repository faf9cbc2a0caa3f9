# A soft `ulimit -v` killed every warden

- **Found by** an independent test of shortages.
- **Showed as** "every machine is gone", or a node's panic.
- **Cause.** Only workers raised that limit.
- **Fix.** Every process of the command raises it.
- **Test.** `tests/privileged/restart/2_soft_limit_on_addresses_kills_every_warden_without_a_reason`.
