#!/usr/bin/env bash
# Times a few jobs on four emulated machines, to compare two commits. Run it in each checkout in turn, after
# `make product yardsticks`. Each line has a job, and its seconds and digest, or its sections a second.
set -uo pipefail
lockclock=${LOCKCLOCK-target/release/lockclock}
cluster=(--nodes 4 --link 2ms,200M --workers-per-node 4)
export OMP_NUM_THREADS=16

field() { grep -o "\"$1\":[^,}]*" <<< "$2" | tail -n 1 | cut -d: -f2 | tr -d '"'; }

program() {
    local mode=$1 name=$2
    shift 2
    result=$(timeout 100 "$lockclock" run "${cluster[@]}" --on-failure "$mode" -- "build/$name" "$@" 2> /dev/null)
    echo "$name $mode: $(field seconds "$result") s $(field digest "$result" | cut -c1-6)"
}

program restart survey --threads 16 --shots 4 --steps 300
program stop survey --threads 16 --shots 4 --steps 300
program restart gradient --shots 32 --batch 16 --samples 300
program restart solver --planes 130 --side 96 --steps 100
program stop solver --planes 130 --side 96 --steps 100
for workload in records hot; do
    result=$(timeout 100 "$lockclock" bench $workload --nodes 4 --link 2ms,200M --seconds 4 --json 2> /dev/null)
    echo "$workload: $(field ok "$result") $(field sections_per_s "$result") /s $(field wire_bytes "$result") for $(field changed_bytes "$result")"
done
