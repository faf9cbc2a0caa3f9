#!/usr/bin/env bash
# Fuzzes the named targets, or all, side by side: fuzz/run.sh [INPUTS [TARGET...]]. It needs a C++ compiler.
# Corpora, logs and any input that crashes are kept in build/fuzz. Run the binary on such an input to repeat it.
set -euo pipefail
cd "$(dirname "$0")/.."
inputs=${1:-10000000}
targets=${*:2}
: "${targets:=$(sed -n 's/^    ("\([a-z]*\)", .*/\1/p' fuzz/src/lib.rs)}"

host=$(rustc --print host-tuple)
coverage=$(printf ' -Cllvm-args=-sanitizer-coverage-%s' level=4 inline-8bit-counters pc-table trace-compares)
RUSTFLAGS="-Cpasses=sancov-module -Cdebug-assertions$coverage" \
    cargo build --profile fuzz --target "$host" -p lockclock-fuzz --features libfuzzer

mkdir -p build/fuzz && cd build/fuzz
fuzz() {
    mkdir -p "$1"
    TARGET=$1 "../../target/$host/fuzz/fuzz" "$1" -runs="$inputs" -max_len=1024 -timeout=20 \
        -dict=../../fuzz/varints.dict -artifact_prefix="$1-" 2> "$1.log" ||
        { echo "$1: FAILED, see build/fuzz/$1.log"; return 1; }
    echo "$1: $(grep '^Done' "$1.log")"
}
pids=()
for target in $targets; do fuzz "$target" & pids+=($!); done
status=0
for pid in "${pids[@]}"; do wait "$pid" || status=1; done
exit $status
