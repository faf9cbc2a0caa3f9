# A section's scattered stores kept its node busy for quadratic time

- **Found by** a model that tested memory.
- **Showed as** 15 s of a node's processor time for 13,000 random places in one section.
- **Cause.** Each request walked the list of all blocks on which the section might have bytes, and put each entry back. Each read fault in the worker listed all unreleased pages too.
- **Fix.** Those blocks have a set of their own, which is looked at when the worker has left its sections. A fault looks only at the blocks that it maps. 30,000 places take 1 s.
- **Test.** `threads::long_sections::it_stores_to_scattered_pages`.
- **Cost.** None.
