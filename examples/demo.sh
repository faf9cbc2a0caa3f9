#!/usr/bin/env bash
# What `make demo` runs: the imaging job, natively and then on a local cluster.
set -euo pipefail
cd "$(dirname "$0")/../build"

echo "The imaging job on plain threads:"
./rtm_threads --out native.png | tee native.txt
echo "The same job as 8 ranks on 4 machines:"
../target/release/lockclock run --nodes 4 --ranks 8 -- ./rtm --progress --out rtm.png | tee cluster.txt
cmp native.txt cluster.txt && cmp native.png rtm.png
echo "The images are equal, bit for bit. The picture is in build/rtm.png."
