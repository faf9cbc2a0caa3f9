# Fewer words of our own, and the older entries' words

**The problem.** The glossary of version 0.2 marked about 70 words as our own, and *fence*, *seal*, *witness* and *session* each had two meanings. Someone who knew TreadMarks and Raft still had to learn a language.

| Option | Verdict |
|---|---|
| Change only the documents | They would no longer lead to the code |
| Rename every such word | `Question`, `seat` and `warden` are each on 300 lines or more, and the field has no word for the last two that is not taken. *Announcement* for `Fact` made lines wrap, and added twelve |
| **Rename in the code wherever the field has a word, and define the rest** | Chosen. It took twenty words, which are the last ten rows below |

[The glossary](../crates/protocol/README.md#our-own-words) now has three lists. Only the first is of our own terms. The third has plain words such as *claim*, *turn* and *fill*, which 0.2 counted as ours.
They were not renamed, since they mean what they mean anywhere, and are listed so that the code's names can be looked up.

## The older entries' words

An entry keeps the words of its time. These have changed since. Exclusive pages, silent stores,
standing pages, keepers, streaks, samples, delegations (at first called loans), deferred rounds, withheld pages, lulls, circles, charters, rulings and the service thread name things that are [gone](README.md#designs-that-were-replaced).

| Then | Now | Then | Now |
|---|---|---|---|
| patch | diff, `PageDiff` | steward | coordinator |
| parcel | encoded diff | bulletin | `FromCoordinator` |
| sheaf | `HomeBlock` | decree | view change |
| shelf | `CachedBlock` | council | `RaftGroup` |
| ledger | `LockState` | chair | `LeaderPolicy` |
| news (of a lock) | `LockUpdate` | motion | proposal |
| span | `ReleaseBatch` | roster | `Configuration` |
| bid, bidder | token request, requester | seat (in the view) | `Occupant` |
| follower (of a token) | successor | watch (of a voter) | failure detector |
| fold | write-back | insider | member, `LocalMember` |
| unfolded | dirty | newcomer (to a job) | joiner |
| notice | write notice | knock | join request |
| wave | `NoticeBatch` | note | control message |
| arrears, pending invalidations | stale pages | beat | heartbeat |
| listing | copyset | pace | `RttEstimator` |
| desk | directory entry | scribe | `LogWriter` |
| chore | `DiskTask` | sequel | `AfterSync` |
| horizon | low watermark | keeper | `DiskMessage` |
| errand (of a node) | pending request | opening | `Startup` |
| ticket | `RequestId` | fleeting | scratch |
| rider | piggyback, since removed | gauge | `LogSize` |
| porter | `WakeThread` | pulse | `Keepalive` |
| sidedoor | `DirectSender` | aside | `OutOfBand` |
| painter | `Summarizer` | scout (of the heap) | prefaulter |
| stand-in | interposer | conductor | initiator |
| errand (of a thread) | RPC | portion | local checkpoint |
| plot | arena | founder (of a mesh) | `Planner` |
| solitude, solitary | single-threaded | interlude | serial phase |
| posed machine | emulated machine | fence (on a mesh) | marker |
| glimpse | bypass | sealed (at a barrier) | quiesced |
| exposed page | tracked page | in debt | `must_publish` |
| line (of a lock) | queue | pledge | promise |
| marked lock | one that has nested bytes | condemn | revoke |
| witness (of a disk) | observer | session (of voters) | generation |

So have the folders of `crates/protocol/src`.

| Then | Now |
|---|---|
| `agent/` | `lock/user/`, `lock/token/mod.rs`, `page/user/` and `barrier/`, which `node/agent/` connects |
| `home/` | `lock/home.rs`, `page/home/`, `page/write_back.rs` and `replication/chain/`, which `node/home.rs` connects |
| `page/cache/` | `page/user/` |
| `engine/` | `node/engine/` |
| `registry/steward/` | `node/coordinator.rs` and `barrier/` |
| `link/`, `view/` | `transport/`, `membership/` |
| `message/`, `request.rs` | `wire/` |
