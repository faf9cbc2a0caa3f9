# OpenBLAS behind a link named `libblas` gave wrong products

- **Found by** an independent test of common libraries.
- **Showed as** a few wrong products in 120, with status 0, as conda-forge installs it.
- **Cause.** Its name made it trusted as the reference BLAS, but not private as OpenBLAS. So threads shared its pool of buffers behind plain stores.
- **Fix.** Under each name that is trusted so, its symbols decide. A static `libblas.a` did the same, so the wrapper now notes an archive's maker.
- **Test.** `openblas_is_known_under_the_name_of_any_blas` and the next, in `tests/tests/libraries.rs`.
