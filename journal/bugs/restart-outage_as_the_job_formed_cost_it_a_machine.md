# An outage just as a job formed cost it a sound machine

- **Found by** one of 5,000 seeds of a simulated story on four machines.
- **Showed as** "a machine is dropped for an outage of the whole network". The job would have gone on without its first machine.
- **Cause.** Only the founder had entered the first incarnation. The others learned of it as the links came back, so they had seen no gap, and had no earlier beat with which to compare its count of healed links.
  One composed a successor at once, while the founder's vote still named the last link that was down.
- **Fix.** A first beat is compared with a count of zero.
- **Test.** `a_member_that_learns_of_the_job_after_an_outage_knows_that_links_are_coming_back` in `agreement.rs`.
