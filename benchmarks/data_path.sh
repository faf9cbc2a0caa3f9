#!/usr/bin/env bash
# Times barriers, halos, bulk, `wave` and `solver` with a worker on every core, beside Open MPI over TCP or native threads on
# the same cores. It needs 28 idle cores, and libopenmpi-dev.
#
#   benchmarks/data_path.sh build && benchmarks/data_path.sh meetings link halos bulk wave solver
#
# Each line has a job, its nodes and their workers, lockclock's figures, and after `|` the rival's. Digests must agree.
set -uo pipefail
lockclock=${LOCKCLOCK-target/release/lockclock} programs=${PROGRAMS-build/data_path} first_core=${FIRST_CORE-0}
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1

build() {
    local flags=(-O3 -march=native -ffp-contract=off -fopenmp)
    mkdir -p "$programs"
    for name in meetings halos bulk wave solver; do
        "$lockclock" cc "${flags[@]}" -o "$programs/$name" "benchmarks/$name.c" -lm || exit
    done
    for name in meetings halos bulk; do
        mpicc "${flags[@]}" -DWITH_MPI -o "$programs/mpi_$name" "benchmarks/$name.c" -lm || exit
    done
    mpicc "${flags[@]}" -o "$programs/mpi_wave" benchmarks/mpi_wave.c -lm
}

# Runs a command on all the cores of $nodes nodes of $workers, and prints its figures without their names.
figures() {
    timeout 100 taskset -c "$first_core-$((first_core + nodes * workers - 1))" "$@" 2> /dev/null |
        sed -E 's/"digest":"(...)[^"]*"/#\1/; s/"[a-z_]*"://g; s/[{}]//g; s/,/ /g'
}

ours() {
    OMP_NUM_THREADS=$((nodes * workers)) figures "$lockclock" run --nodes "$nodes" --workers-per-node "$workers" \
        --on-failure restart ${distance:+--link "$distance"} -- "$programs/$1" "${@:2}"
}

mpi() {
    OMP_NUM_THREADS=$workers figures mpirun -n "$1" --oversubscribe --bind-to none --mca pml ob1 --mca btl tcp,self \
        --mca btl_tcp_if_include lo "$programs/mpi_$2" "${@:3}"
}

# Compares a program, given its nodes, their workers, its name and its options, with one rank for each node.
with_hybrid() {
    local nodes=$1 workers=$2
    echo "$3${5:+ $5} $1x$2: $(ours "${@:3}") | $(mpi "$nodes" "${@:3}")"
}

meetings() { with_hybrid 2 4 meetings && with_hybrid 2 14 meetings && with_hybrid 7 4 meetings; }
bulk() { with_hybrid 2 4 bulk && with_hybrid 2 12 bulk; }

# A barrier is one hop, so it should take half the round trip longer.
link() {
    local nodes=2 workers=4 distance
    for distance in 50us,3G 100us,3G; do echo "link $distance 2x4: $(ours meetings)"; done
}

halos() {
    for size in 4 12; do
        with_hybrid 2 "$size" halos --kb 256 --steps 600
        with_hybrid 2 "$size" halos --kb 1024 --steps 300
        with_hybrid 2 "$size" halos --kb 8192 --steps 60
    done
}

wave() {
    local nodes workers sizes=(--planes 1008 --side 256 --steps 100)
    for nodes in 2 7; do
        workers=$((28 / nodes))
        echo "wave ${nodes}x$workers: $(ours wave --threads 28 "${sizes[@]}") | $(mpi 28 wave "${sizes[@]}")"
    done
}

solver() {
    local nodes=6 workers=4 distance=100us,1200M
    echo "solver 6x4: $(ours solver) | $(OMP_NUM_THREADS=24 figures "$programs/solver")"
}

for job; do
    case $job in
    build | meetings | link | halos | bulk | wave | solver) "$job" ;;
    *) echo "there is no job $job" >&2 && exit 2 ;;
    esac
done
