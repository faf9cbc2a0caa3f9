# Installing the release

Each way to install was tried outside the checkout, as another user than root.

| Way | Found |
|---|---|
| `pip` with a git URL | It could not work: maturin wants a folder that only `make wheel` fills, and would have packed the command without its library. A backend of a dozen lines now runs `make wheel`, and CI builds through it. That took 19 minutes on a loaded machine |
| The wheel from that | It is tagged for glibc 2.34, and neither binary asks for more. The migration gave its native image on four nodes, also when linked to glibc 2.34, whose loader ran the command too |
| `make install` | Its wrapper [could not run clang](3080-the-yardsticks-built-by-clang.md), since the tests' build has features of `regex` that it lacked. The wheel's test now compiles with clang, which fails without the mend |
| `make demo` in a fresh clone | Both images were equal |

A second build script for maturin was not written, so that the Makefile stays the one place that knows what a wheel holds.
