# Binding a page of an array at one stroke

## The problem

With [windows](2730-windows.md), packed records had `auto`'s counts only once they were warm. Each of 20,000 spans was bound by itself, after a loose release, and each binding had every node fetch that page again.

## The choice

A block's home notes each proposal's distance from its lock, and the greatest divisor of the distances between such locks. After three, one proposal or first use binds all the records of its page. Any binding is safe, so a wrong guess costs only a breach, after which that page is not guessed again.
Binding the whole block at once was not tried: it would bind whatever follows the array's end too. Mutexes in an array of their own are not guessed.

`bench records --nodes 8 --workers 64 --skew 0.5 --on-failure continue`, from a cold start, over the first 150,000 to 190,000 sections. One run each.

| | Loose releases | Pages fetched | Packets a section | Bytes a section |
|---|---|---|---|---|
| `auto` | none | 32,000 | 3.8 | 1,192 |
| each span by itself | 22,000 | 97,000 | 5.2 | 1,731 |
| a page at a time | 1,900 | 34,000 | 3.9 | 1,248 |

## Two smaller changes

- **A token serves all who were waiting when it came,** where it had left after 32. For `hot`, with 62 waiters to a node, tokens for a section fell from 0.043 to 0.028, and bytes from 51 to 35. Its rate did not move beyond the noise.
- **The witness for every release was tried in the simulator, and not kept.** Among 200 locks it gave 2.35 round trips, as before. A home hears of a save only at its backup's next tick, so a token that comes back sooner has an unsaved release, over which none may be witnessed.
  With the first release passed on too it would save one hop of five, for two more messages. That was not built, since nodes are short of processor time before they are of hops.
