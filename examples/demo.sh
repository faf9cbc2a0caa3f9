#!/usr/bin/env bash
# What `make demo` runs: one threads program, first natively, then on a cluster that loses a machine.
set -euo pipefail
cd "$(dirname "$0")/../build"

lockclock=../target/quick/lockclock
name=demo$$
machines=4 victim=2 shots=24
job=(./rtm_threads --threads 8 --shots "$shots" --progress)

# Passes the job's messages on. On a terminal, its progress bar is redrawn in place.
show() {
    if [[ ! -t 2 ]]; then echo "  $1"
    elif [[ $1 == "["* && $1 != *" $shots/$shots "* ]]; then printf '\r\e[K  %s' "$1"
    else printf '\r\e[K  %s\n' "$1"
    fi >&2
}

kill_machine() {
    local pid
    pid=$("$lockclock" status --name "$name" --json | grep -o '"pid": *[0-9]*' | sed -n "$((victim + 1))s/.*: *//p")
    show "Killing machine $victim and the threads on it: kill -9 $pid"
    kill -9 "$pid"
}

# follow [COMMAND]: shows the job's messages, and runs COMMAND when a third of the shots are done.
follow() {
    while IFS= read -r line; do
        show "$line"
        if [[ $line == *" $((shots / 3))/$shots "* ]]; then "$@"; fi
    done
}

echo "examples/rtm_threads.c pictures the rock under a sea floor from $shots seismic shots."
echo "It is a plain POSIX threads program, built without lockclock."
echo
echo "1. Natively: ${job[*]}"
"${job[@]}" --out native.png 2>&1 >native.txt | follow
echo "  $(<native.txt)"
echo
cluster=(run --nodes "$machines" --on-failure continue --name "$name")
echo "2. The same binary on $machines machines, posed on this one: lockclock ${cluster[*]} -- ${job[0]} ..."
"$lockclock" "${cluster[@]}" -- "${job[@]}" --out rtm.png 2>&1 >cluster.txt | follow kill_machine
echo "  $(<cluster.txt)"
echo
cmp native.txt cluster.txt
cmp native.png rtm.png
echo "The two images are equal, bit for bit. Open build/rtm.png to see the layers, the dome and the fault."
