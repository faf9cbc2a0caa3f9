#!/bin/sh
# lockclock-cc, lockclock-c++ and lockclock-fc, for tools such as CMake that take a compiler's name as one word.
self=$(readlink -f "$0")
exec "${self%-*}" "${self##*-}" "$@"
