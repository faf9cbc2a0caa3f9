# Acknowledge lazily, until loss is proven

## The problem

A critical section is five one-way messages between random pairs of nodes. At 300,000 sections a second on 256 nodes
each pair sees about 20 messages a second each way, so there is rarely anything to batch, and a packet costs the same
whatever it holds. A link that acknowledges promptly doubles the packets. One that does not finds a lost packet late, and
a lock is held all that time.

## What was tried

Two links on the pretend network of `link/tests.rs`, 20 messages a second each way at random moments, 1 to 2 ms one way,
200,000 messages a row. The variants differ only in constants of `link/pace.rs`. Each cell is packets per message, then
the 99th and 99.9th percentile of delivery in ms.

| Loss | Always ask | Never ask, wait 100 ms | Ask after loss, wait 100 ms | Ask after loss, wait 200 ms |
|---|---|---|---|---|
| 0 | 1.99; 2; 2 | 1.07; 2; 2 | 1.07; 2; 2 | 1.01; 2; 2 |
| 0.01% | 1.99; 2; 2 | 1.07; 2; 2 | 1.11; 2; 2 | 1.05; 2; 2 |
| 1% | 2.02; 4; 7 | 1.10; 5; 120 | 2.02; 4; 7 | 2.02; 4; 7 |
| 5% | 2.13; 9; 23 | 1.22; 94; 182 | 2.13; 9; 23 | 2.13; 9; 23 |

The last column is kept. Headers averaged 5.3 to 6.6 bytes. Its price is that the first loss after a quiet time, if
nothing follows on that link, costs a quarter of a second.

## Decided on paper

- **Asking is paid for in packets, not in time.** "Ask for two seconds after a loss" would never switch off on a busy
  node that overflows a socket now and then, and would double its packets just when it has too many. Each loss buys 200
  asking packets instead.
- **Only a proven loss counts**: a resent packet that was new to its receiver. Counting timeouts would feed on itself
  under overload, since asking shortens the timeout.
- **Sequence numbers are whole varints.** Two wrapping bytes would save one byte a number, but a bulk packet that sat in
  a TCP connection can be 65,536 packets late.
- **A link is a stream of bytes**, so a page or a burst of releases goes as up to four datagrams, and needs none of the
  65,000 connections that 256 nodes could have.

## A wrong guess

100 ms looked long enough. At 20 messages a second it still left 7 bare acknowledgements for every 100 messages.
