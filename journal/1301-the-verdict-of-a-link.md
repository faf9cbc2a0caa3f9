# The verdict of a link

## The problem

An object's note survives a link with unmarked objects, so it proves nothing of a program.

| Option | Why, or why not |
|---|---|
| Read the command line | It would have to copy the linker's search, its scripts and its choice of archives' members |
| `-Map` | Each linker has its own format, and the user may want that option |
| **`-t -t`** | GNU ld, gold and lld name each object and member that they take, in two spellings |

The link is made with a note of no meaning, whose type is changed in place once the inputs are found clean. So a link that is cut short is not marked. A list of unmarked inputs needs a second link.

## What the trace misses

- gold leaves out the inputs of link-time optimisation. GCC's are read from its plugin's file of resolutions. clang's make the file unknown.
- A plain `ld -r` makes one object of a marked and an unmarked one. It is caught by naming more sources or compilers than it has notes. An object of handwritten assembly may name neither, and would then pass.
- GNU ld names a thin archive's member without its archive, so the verdict does too.

## Which functions a library binds to itself

The loader may bind a marked library's call of an inline `std::atomic::load` to another file's unmarked copy. So the library is linked again, with its own copies bound.

| Which are copies? | Why, or why not |
|---|---|
| Weak functions with mangled names | The first rule, and wrong: a default with `__attribute__((weak))` looks the same in the output, and could no longer be replaced |
| Those in `std` and `__gnu_cxx` | It would miss the user's own inline functions, and Boost's |
| Those that the wrapper lists as it compiles | Every object and library would carry the list. Not tried |
| **Those in COMDAT groups of the traced inputs** | It is the compiler's own distinction, and `operator new` needs no exception |

Objects of `-flto` have no groups yet, but both compilers name them in a table for the linker: GCC's `.gnu.lto_.symtab` and LLVM's `irsymtab`. Addresses are bound with the calls, which remains a known bug.

## CMake

It learns implicit libraries from the line of `-v` that begins with the linker's name, so the wrapper takes itself out of those lines. It also takes `lockclock-` for a toolchain's prefix, and found no archiver for link-time
optimisation until `lockclock-gcc-ar` and its like were installed. Cargo allows no binary to be called `lockclock-c++`, so all these names are one shell script.
