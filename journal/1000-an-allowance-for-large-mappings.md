# 1000. An allowance for large mappings

[Entry 990](990-mappings-in-step.md) kept only 1 MB of mapped files in step with a running child, since each call on a pipe costs a pass over them. A program and its helper lost each other's updates of a file of 2 MB.

Nothing cheaper than a pass tells whether a child shares a file, but a pass does. So larger mappings, of up to 256 MB each, now get passes too (`crates/preload/src/services/mappings/allowance.rs`).
The job may spend 2 s on them, and after that a twentieth of its time. Whenever a pass finds that both the program and another have stored to one file, the 2 s begin again. So two that take turns at updating a file stay in step for any number of turns.

The allowance is the job's and not each thread's, since passes are made one at a time. It counts time and not bytes, since a pass may have to fetch its pages over a slow link.

## Cost

A program that uses pipes much, beside a large mapping and a child, is slower by up to 2 s and a twentieth. One that really shares such a file in both directions pays a pass for each call, even if the two use different bytes of it.

## What lost

- **Passes whenever the child has stored to the file.** Children that fill an output file and report their progress through a pipe work without any pass, and would crawl.
- **A stop if both have changed one byte.** A program that overwrites what its child had stored gets the right answer.

## What is left

Mappings of over 256 MB, those to which only one side stores once the allowance is spent, and a child that is told nothing but by the mapping itself. They are a known bug.
