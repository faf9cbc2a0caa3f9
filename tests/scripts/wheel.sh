#!/usr/bin/env bash
# Installs what `make wheel` has built into an empty virtual environment, and runs both kinds of program with it.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/../..")
venv=$(mktemp -d)
trap 'rm -rf "$venv"' EXIT
cd "$venv"

/usr/bin/python3 -m venv .
bin/pip install --quiet --no-index --find-links "$repository/build/wheels" lockclock
export PATH=$venv/bin:/usr/bin:/bin

threads=$repository/tests/programs/python/threads.py
diff <(python "$threads") <(timeout 60 lockclock run -- python "$threads")
lockclock-cc "$repository/tests/programs/counter.c" -llockclock
[[ $(timeout 60 lockclock run --ranks 3 -- ./a.out 5) == "total 15" ]]
# This command lacks the features of dependencies that only the tests switch on, and clang's sources take other paths in it.
LOCKCLOCK_CC=clang lockclock-cc "$repository/tests/programs/counter.c" -llockclock
[[ $(timeout 60 lockclock run --ranks 3 -- ./a.out 5) == "total 15" ]]
echo "the wheel works"
