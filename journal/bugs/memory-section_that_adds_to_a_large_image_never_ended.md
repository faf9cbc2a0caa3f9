# A section that added to a large image never ended

- **Found by** a model that tested memory.
- **Showed as** a thread that span in the runtime for ever, with 256 MB written under one mutex. With 16 MB, another thread's atomics did the same. Refilling a `std::map` of 300,000 entries under a mutex took minutes.
- **Cause.** Each answer that shows others' writes compared all private copies with the image: at each sixteenth tick, each interrupt, and each `malloc` of a used block. A tick whose work outlasted the period was followed by one with the same registers, and so the thread was taken for a poller.
- **Fix.** The node names what has changed in the image, and only those copies are compared ([3240](../3240-what-has-changed-since-the-last-answer.md)). A tick is skipped unless the thread has run for a millisecond since the last one's work. The three cases take 0.8, 0.2 and 1.7 s of processor time.
- **Test.** `long_sections` in the simulator counts looks at pages; `threads::long_sections`.
- **Cost.** Two readings of the thread's clock for each tick. In a section with more than 64 copies, a neighbour's racing plain store is seen once it is published, as on another machine.
