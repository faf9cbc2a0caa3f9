# What first touch costs

**The problem.** seismic_cpml's `main` took 25 s to fill its 4 GB, and we blamed shared memory.

These are µs for each page of 512 MB, on a rented machine. A virtual machine that has given memory back to its host pays for that at the next touch.

| | Fill | Free |
|---|---|---|
| Anonymous, as a native program has it | 2.4 | 0.5 |
| A memory file, by faults | 3.8 | 0.9 |
| the same, mapped and populated 256 KB at a time | 3.3 | 1.4 |
| the same, 8 KB at a time | 6.8 | 1.3 |
| the same in huge pages, at first and once more | 3.3 and 0.5 | 0.04 |

So the image is within a half of native, and long runs already have their huge pages made ahead by other cores. A trace showed that `main` never faulted at all.
gfortran puts the arrays on the **stack**, which stayed private until the first thread was created. It was then copied to a buffer, and from there to the image: three first touches, and three times the memory.

**What was chosen.** Only the top 16 MB of `main`'s stack begin as private. Copying in pieces would have bounded the memory, and still touched everything twice. Other threads' stacks stay private however large they are, since few of them ever create a thread.
On a crowded machine the first thread is now created 5 s after the launch, which is as long as the private stack alone had taken to fill.
