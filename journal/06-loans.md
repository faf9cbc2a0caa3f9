# Lending a page to the one lock that writes it

## The problem

With a barrier every 100 ms, `records --layout spread --skew 0.5` fell from 174,000 sections a second to 58,000 on 256
nodes, and a barrier took 125 ms. Each barrier folded some thousands of locks into their pages, replicated that, and
sent notices; and then each acquirer fetched a page whose only change was the record that its grant had just brought.

## The options

**Make the lock's home the page's home.** It saves the fold's hop, but not the replication, the notices or the fetch.
And a lock is placed before anyone knows what it writes. Not built.

**Loans** (e39c8ae). A small lock that is busy in two rounds asks for its pages. If no other lock has folded into them,
their home records the lender and tells every reader once. From then on barriers leave that lock alone. Each round
makes lent pages doubtful at every node, by itself; having the token ends the doubt for nothing, and a reader without
the lock asks the lock's home. Every 64 rounds the lock folds and asks again, so a loan ends when the lock goes idle.

| 4,096 workers, single runs of 8 s | sections/s | median barrier, ms | wire bytes per changed byte |
|---|---|---|---|
| Zipf 0.5, 8 s of warm-up: folds | 49,400 | 174 | 7.81 |
| the same: loans | 56,300 | 131 | 6.72 |
| uniform, 15 s of warm-up, on faster hosts: folds | 102,500 | 56 | not counted |
| the same: loans | 191,100, rising to 280,000 | 24 | 6.27 |

The folding build in the last pair is older in other ways too, and its run had a stall.

## Wrong guess

That folding was the whole cost. Under skew it is the lesser part. A barrier waits for the last section, and the
busiest lock's sections of one period are done one after another, at a network hop each.

Packed records do not gain: a page with thirteen locks is lent to none. A first touch after each barrier still fetches
the neighbours' changes, as promise 4 requires.
