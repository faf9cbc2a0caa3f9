# One deed for each call

## The problem

[The table](1382-one-table-of-system-calls.md) says which services see a call. But what a call does was listed again wherever that mattered: in `trap/channels.rs`, `base/spans.rs`, `services/output` and `restart/`.
A call that a list lacked was simply made. Independent tests found four such calls, and a test of nine ways to cue a child showed that all nine were missed.

## Options

| Option | Why not |
|---|---|
| Add the missing calls to each list | The next would be missed too |
| Refuse the rare calls with `ENOSYS` | Programs rely on `sigqueue`, `sendmsg` and `syncfs` |
| A third column in the table | Its rows group calls by their services, and nearly every row would have had to be split |
| **A second table, of deeds, that must have every call of the first** | Chosen. The library does not compile if a call has a row and no deed |

`base/spans.rs` derives the rest from a call's deed and its signature: the bytes, the streams at each end, the names, the flags of an open and the addresses of a message. One test makes sure that every call
has the operands that its deed needs, and that no call on a name is said to do nothing. Another, that no call which changes a file or sends is repeatable.

## What is left

`restart/files/changes.rs` still has an arm for each call that changes a name, and `restart/files/looks.rs` for each that looks at one. `ioctl` has no deed, so `FICLONE` still misses a mapping's stores.
