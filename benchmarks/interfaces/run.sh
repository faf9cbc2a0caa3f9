#!/usr/bin/env bash
# Times one migration through each interface, natively and as a job, and fails if an answer differs.
#
#     benchmarks/interfaces/run.sh LOCKCLOCK SHOTS WIDTH NODES WORKERS_PER_NODE [OPTIONS OF THE JOB...]
set -euo pipefail
lockclock=$(realpath "$1") shots=$2 width=$3 nodes=$4 workers=$5
shift 5
here=$(dirname "$(realpath "$0")") out=$(mktemp -d) threads=$((nodes * workers))
trap 'rm -r "$out"' EXIT
cd "$out"
"$lockclock" cc -O3 -g -fno-math-errno -fopenmp "$here/openmp.c" -o c-openmp -lm
"$lockclock" fc -O3 -g -fopenmp "$here/openmp.f90" -o fortran-openmp
"$lockclock" c++ -O3 -g -fno-math-errno -pthread "$here/threads.cpp" -o c++-threads
"$lockclock" cc -O3 -g -fno-math-errno "$here/ranks.c" -o c-ranks -llockclock -lm
rustc --edition 2024 -O "$here/threads.rs" -o rust-threads

export OMP_STACKSIZE=64M TIMEFORMAT=%R
seconds() { { time "$@" "$shots" "$width" "$threads" >answer 2>&3; } 3>&2 2>&1; }
for program in ${PROGRAMS:-c-openmp fortran-openmp c++-threads c-ranks rust-threads}; do
    rival=$program ranks=()
    [ "$program" != c-ranks ] || rival=c-openmp ranks=(--ranks "$threads")
    native=$(seconds "./$rival")
    mv answer expected
    job=$(seconds "$lockclock" run --nodes "$nodes" --workers-per-node "$workers" "${ranks[@]}" "$@" -- "./$program")
    cmp answer expected
    echo "$program: $native s natively, $job s as a job, digest $(cat answer)"
done
