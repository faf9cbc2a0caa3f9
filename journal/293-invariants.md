# Invariants at each step, and what 50,000 seeds found

The oracle sees a broken state only when a worker loads a wrong byte, which may be seconds later and in one seed of thousands. So the simulator now calls
`Node::check_invariants` after every input to a node. It covers the registry, the coordinator's arrivals and rounds, seats, tokens and pages.

Those of the registry and the barriers held from the start, and have found nothing.

Of 16,000 seeds with faults at `39c74ce`, two loaded an old value. An owned page had been lent to a node that then died. With no sharer left, publications stopped comparing the page,
but its twin stayed, and the next reader was lent that twin. No invariant had said that a twin must go with its last sharer. Now one does, and an epoch drops such twins.
