# With `-ffp-contract=fast`, clang's posted `x += a * b` was not fused

- **Found by** a model that tested the wrappers.
- **Showed as** 0 for 1.1e-16, natively too.
- **Cause.** Only `llvm.fmuladd` was known as fused. Under `fast` the back end fuses, and the posted product had a second use.
- **Fix.** A sum whose operand may be a product is not posted there. Under `-fassociative-math`, which promises no bits, a direct product is posted as a fused update.
- **Test.** `a_product_is_fused_with_a_posted_sum_as_without_the_wrapper`.
- **Cost.** With FMA and `-ffp-contract=fast` but no `-ffast-math`, those sums take the lock.
