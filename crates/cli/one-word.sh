#!/bin/sh
# lockclock-cc, lockclock-c++ and lockclock-fc, for tools such as CMake that take a compiler's name as one word.
# CMake takes "lockclock-" for a toolchain's prefix, and wants archivers with the same prefix for link-time optimisation.
self=$(readlink -f "$0")
lockclock=${self%/*}/lockclock tool=${self##*/lockclock-}
case $tool in
    gcc-*) exec "${tool#gcc-}" --plugin "$(dirname "$("$lockclock" cc -print-prog-name=lto-wrapper)")/liblto_plugin.so" "$@" ;;
    llvm-*) exec "$("$lockclock" cc -print-prog-name="$tool")" "$@" ;;
    *) exec "$lockclock" "$tool" "$@" ;;
esac
