#!/bin/bash
# Times the examples in Python natively and as jobs, with 24 threads. Usage: python.sh PATH_TO_LOCKCLOCK fwi|kirchhoff|start native|job [OPTIONS]
# $PYTHON must have the packages of .ci/requirements.txt. The working directory keeps the survey and the compiled kernels.
# $SIZE has the script's own arguments, for another input.
set -eu
lockclock=$1 program=$2 way=$3
shift 3
examples=$(dirname "$(realpath "$0")")/../examples
export TMPDIR=$PWD DEVITO_LANGUAGE=openmp OMP_NUM_THREADS=24 NUMBA_NUM_THREADS=24 OPENBLAS_NUM_THREADS=1
read -ra size <<<"${SIZE:-}"
case $program in
fwi) script=("$examples/devito/fwi.py" --shape 512 160 160 --steps 400 --shots 2 --iterations 2 "${size[@]}") ;;
kirchhoff) script=("$examples/numba/kirchhoff.py" "${size[0]:-160}" "${size[1]:-8000}") ;;
start) script=(-c "import devito, h5py, scipy.optimize, tqdm; list(tqdm.tqdm(range(1)))") ;;
esac
run=()
[ "$way" = job ] && run=("$lockclock" run --nodes 6 --workers-per-node 4 --link "100us,1200M" --on-failure restart "$@" --)
TIMEFORMAT="$program $way: %R s"
time "${run[@]}" "${PYTHON:-python3}" "${script[@]}"
