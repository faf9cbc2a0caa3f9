# Sixteen machines again

## The question

After [the first runs](3040-first-runs-on-sixteen-machines.md), images under `critical` are posted, needless bindings are gone, and miniBUDE is accepted. What do the same programs gain now, by default, and what do `shotwem` and `greenfn`?
