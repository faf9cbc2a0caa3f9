# Sixty-four machines, for the release

## The questions

One machine of 32 cores has neither the memory, the cores nor the links to answer these.

1. Do `survey --shots 1024` and `gradient --shots 2048 --batch 256` gain 48 and 32 times on 64 machines, by default? Does `survey` keep its digest when a machine dies?
2. Does the job of 63 GB lose a whole rack and give the right digest? How long does it stall, and how much work is lost?
3. With link-time optimisation, what rate of saved sections holds for three minutes with a slowest 1% under 100 ms, beside the bare messages' rate?
