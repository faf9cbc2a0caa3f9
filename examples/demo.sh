#!/usr/bin/env bash
# What `make demo` runs: one OpenMP program, first natively, then on a cluster that loses the machine of its main.
set -euo pipefail
cd "$(dirname "$0")/../build"

lockclock=../target/quick/lockclock
name=demo$$
machines=4 shots=24
job=(./rtm_openmp --threads 4 --shots "$shots" --progress)

# Passes the job's messages on. On a terminal, its progress bar is redrawn in place.
show() {
    if [[ ! -t 2 ]]; then echo "  $1"
    elif [[ $1 == "["* && $1 != *" $shots/$shots "* ]]; then printf '\r\e[K  %s' "$1"
    else printf '\r\e[K  %s\n' "$1"
    fi >&2
}

# An emulated machine is its node's parent, with all that descends from that. It strikes only once.
kill_machine() {
    [[ -z ${victim:-} ]] || return 0
    local node
    node=$("$lockclock" status --name "$name" --json | grep -o '"pid": *[0-9]*' | sed -n '1s/.*: *//p')
    victim=$(sed -n 's/^PPid:\s*//p' "/proc/$node/status")
    show "Killing the machine that runs main, with its threads and its part of the checkpoint: kill -9 $victim"
    kill -9 "$victim"
}

# follow [COMMAND]: shows the job's messages, and runs COMMAND when half of the shots are done.
follow() {
    while IFS= read -r line; do
        show "$line"
        if [[ $line == *" $((shots / 2))/$shots "* ]]; then "$@"; fi
    done
}

echo "examples/rtm_openmp.c pictures the rock under a sea floor from $shots seismic shots."
echo "It is an ordinary OpenMP program, built with lockclock cc, and does nothing about failures."
echo
echo "1. Natively: ${job[*]}"
"${job[@]}" --out native.png 2>&1 >native.txt | follow
echo "  $(<native.txt)"
echo
cluster=(run --nodes "$machines" --on-failure restart --checkpoint-every 500ms --failure-timeout 1s --name "$name")
echo "2. The same binary on $machines machines, emulated on this one: lockclock ${cluster[*]} -- ${job[0]} ..."
"$lockclock" "${cluster[@]}" -- "${job[@]}" --out rtm.png 2>&1 >cluster.txt | follow kill_machine
echo "  $(<cluster.txt)"
echo
cmp native.txt cluster.txt
cmp native.png rtm.png
echo "The two images are equal, bit for bit. Open build/rtm.png to see the layers, the dome and the fault."
