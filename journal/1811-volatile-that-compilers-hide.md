# `volatile` that compilers hide

## The problem

The wrapper took `mem/v` in GCC's RTL, and `load volatile` in LLVM's IR, for all that is `volatile`. Two kinds of access have neither, and both handed stale data over.

## Fortran's variables behind an address

gfortran 12 qualifies the descriptor or the pointer, and not the data. Its dump of statements shows the same for automatic arrays, `associate` names, texts, a scalar that OpenMP shares by address,
and a module's variable that its user declares `volatile`.

| Option | What came of it |
|---|---|
| Following the address through the statements, and serving the instructions of those lines | Not built. The optimiser takes them for plain, so it may merge them, move them, or make a loop a `memset` |
| Serving every access of such a procedure | Not built. Each store of its arrays would take a millisecond |
| **Leaving the file unknown** | Chosen. A threads job is then strict. Ranks and `continue` are refused, until the file has `-fno-atomic-volatile` or `--trust` |

The first guess was to read only the front end's list of symbols. But that does not say which scalars OpenMP shares by address. So the wrapper looks for a volatile load of a pointer in the statements, before they are optimised,
and asks for the list only if the source has the word. A file that merely uses a module with such a variable stays marked.

## Whole objects

| Option | What came of it |
|---|---|
| Leaving the file unknown | Not built. Fortran's `flags = 0` is such a block, in programs that work |
| An atomic store for each word | Not built. A copy of 12 KB would take seconds, and neither compiler says which side of a `memcpy` is the volatile one |
| **Passing all writes on, before and after the plain copy** | Chosen. It costs about as much as two atomic stores, and nothing but the calls if the target is private |

The call is libatomic's `__atomic_store` of no bytes, which natively does nothing. GCC's call of `memcpy` is known by its line and column, which are those of a statement with `={v}`.
The copy is no more indivisible than natively: a reader may find a part of it.
