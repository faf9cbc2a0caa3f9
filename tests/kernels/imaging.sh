#!/bin/bash
# The imaging job reads its traces from a file in each mode, loses a machine when half of its shots are done, and must write the native image.
#
#   imaging.sh build LOCKCLOCK FOLDER    compiles the programs into FOLDER, outside the virtual machine
#   imaging.sh check LOCKCLOCK FOLDER    runs them, within it
set -euo pipefail
lockclock=$2 programs=$3
SURVEY=(--width 96 --depth 96 --shots 8 --threads 4 --progress)
CLOCK=/sys/devices/system/clocksource/clocksource0/current_clocksource

build() {
    local sources
    sources=$(dirname "$(realpath "$0")")/../programs/systems
    mkdir "$programs"
    for file in "$lockclock" "$(dirname "$lockclock")/liblockclock.so"; do strip -g "$file" -o "$programs/${file##*/}"; done
    "$programs/lockclock" cc -O3 -pthread "$sources/migrate.c" -o "$programs/threads" -lm
    "$programs/lockclock" cc -O3 -fopenmp "$sources/migrate.c" -o "$programs/openmp" -lm
    "$programs/lockclock" cc -O3 -DRANKS "$sources/migrate.c" -o "$programs/ranks" -llockclock -lm
    "$programs/lockclock" cc -O2 -fopenmp "$sources/first_file.c" -o "$programs/first_file"
    cc -O3 -fopenmp "$sources/migrate.c" -o "$programs/unmarked" -lm
}

fail() {
    echo "FAILED $mode: $1"
    cat errors
    exit 1
}

# start PROGRAM OPTION...: an emulated machine may stall for seconds, and must not be taken for dead then.
start() {
    mode=$*
    rm -f image rtm.png
    : >errors
    ./lockclock run --name imaging --nodes 4 --failure-timeout 10s "${@:2}" -- "./$1" image "${SURVEY[@]}" >output 2>errors &
    job=$!
}

await() {
    until "${@:2}"; do
        kill -0 "$job" 2>/dev/null || fail "it ended before $1"
        sleep 0.2
    done
}

# Prints a Python expression of the job's `status`.
ask() { ./lockclock status --name imaging --json | python3 -ISc "import json, sys; status = json.load(sys.stdin); print($1)"; }
checkpoints() { ask 'status["restart"]["checkpoints"]'; }
has_checkpoints() { [ "$(checkpoints)" -ge "$1" ]; }

start_and_hold() {
    touch hold
    start "$@"
    await "half of its shots" grep -q '4/8 shots' errors
    if [[ $mode == *restart* ]]; then await "a checkpoint" has_checkpoints $(($(checkpoints) + 1)); fi
}

# kill_nodes SLICE: of the list of nodes, in which main's is the first. None sees another die.
kill_nodes() {
    local nodes
    read -ra nodes < <(ask "*[node['pid'] for node in status['nodes'][$1]]")
    kill -STOP "${nodes[@]}"
    for node in "${nodes[@]}"; do kill -KILL "$node" 2>/dev/null || [ ! -e "/proc/$node" ]; done
    rm hold
}

# ends_as_natively [WHAT IT SAYS]
ends_as_natively() {
    wait "$job" || fail "its status is $?"
    for file in output image rtm.png; do cmp -s $file native/$file || fail "its $file differs"; done
    [ $# = 0 ] || grep -qE "$1" errors || fail "it did not say '$1'"
    echo "ok $mode ($SECONDS s)"
}

ends_without_an_image() {
    if wait "$job" || [ -e image ]; then fail "it did not stop"; fi
    echo "ok $mode: stopped ($SECONDS s)"
}

check() {
    : "${IS_GUEST:?it changes the clock source of its machine, so let ./run start it}"
    cd "$(mktemp -d)"
    cp "$programs"/* .
    export LD_LIBRARY_PATH=$PWD
    echo "Linux $(uname -r), whose clock is $(cat $CLOCK)"
    ./lockclock doctor
    ./threads record "${SURVEY[@]}"
    ./threads image "${SURVEY[@]}" >output 2>errors
    mkdir native && mv output image rtm.png native

    mode=first_file
    ./lockclock run --on-failure stop -- ./first_file w >output 2>errors || fail "its status is $?"
    seq 0 19 | cmp -s - lines || fail "lines are lost"

    local restart=(--on-failure restart --checkpoint-every 8s)
    start openmp --on-failure stop; ends_as_natively
    start unmarked --on-failure stop; ends_as_natively strict
    start threads --on-failure stop --run-ahead; ends_as_natively
    start_and_hold threads --on-failure stop; kill_nodes 1:2; ends_without_an_image
    start_and_hold openmp "${restart[@]}"; kill_nodes 0:1; ends_as_natively 'going back to checkpoint'
    start_and_hold threads "${restart[@]}"; kill_nodes 2:3; ends_as_natively 'going back to checkpoint'
    start_and_hold ranks --ranks 4 "${restart[@]}"; kill_nodes 1:2; ends_as_natively 'going back to checkpoint'
    start_and_hold threads --on-failure continue; kill_nodes 2:3; ends_as_natively 'thread . on node 2 was lost'
    start_and_hold ranks --ranks 4 --on-failure continue; kill_nodes 0:1; ends_as_natively 'rank 0'
    start_and_hold ranks --ranks 4 --data data; kill_nodes :; ends_without_an_image
    start ranks --ranks 3 --data data --resume; ends_as_natively
    ! grep -q ' 1/8 shots' errors || fail "it began again"

    echo hpet >$CLOCK
    echo "The clock is now $(cat $CLOCK), which takes a system call"
    start_and_hold openmp "${restart[@]}"; kill_nodes 1:2; ends_as_natively 'going back to checkpoint'
}

"$1"
