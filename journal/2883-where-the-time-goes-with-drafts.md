# Where the main job's time goes, with fewer bindings and a spread model

## The question

Entries [2880](2880-bindings-that-spare-nothing.md) to [2882](2882-what-holds-mains-phases.md) should end the three losses of [2870](2870-where-the-time-goes-after-bindings.md). The worst of those came from breaches that wait for every machine, and from a model four times one machine's room.
Neither shows on one machine, and on 16 the first was a fifth as large. So what is left on 64?
