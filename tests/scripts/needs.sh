#!/usr/bin/env bash
# Names what the tests need and this machine lacks, and fails if `make test` cannot pass without it.
PATH=$PATH:/usr/sbin:/sbin
status=0

has() { for program; do command -v "$program" >/dev/null || return; done; }

# needs WHAT FOR COMMAND...: the tests cannot do without it, and COMMAND fails if it is missing.
needs() { "${@:3}" &>/dev/null || { echo "make test needs $1, for $2" >&2 && status=1; }; }

# wants PACKAGE FOR PROGRAM...: without them, that test is skipped.
wants() { has "${@:3}" || echo "not tested, for want of $1: $2" >&2; }

needs "a C compiler" "the programs under test" has cc
needs "cargo-nextest" "the queue of tests" cargo nextest --version
needs "awk" "reading the kernel's counters" has awk
needs "Python 3.9" "the independent check" python3 -c 'import sys; assert sys.version_info >= (3, 9)'
needs "iproute2 and util-linux" "cutting machines off" has ip tc nsenter setpriv unshare
((status)) || needs "unprivileged user namespaces" "cutting machines off" unshare -rn ip link add type veth
((status)) || needs "the kernel's tbf queue" "flooding a link" unshare -rn tc qdisc add dev lo root tbf rate 1mbit burst 8k limit 8k
wants g++ "the C++ library" c++
wants gfortran "OpenMP in Fortran" gfortran
wants "clang, lld and cmake" "the compiler wrappers" clang ld.lld cmake
wants "a Python with Devito, named by DEVITO_PYTHON" "Devito" "${DEVITO_PYTHON:-DEVITO_PYTHON}"
wants "lbzip2, x264, xz-utils and zstd" "packaged programs" lbzip2 x264 xz zstd
[ -d "${OLD_GLIBC:-/opt/old-glibc}" ] || echo "not tested, for want of the folder OLD_GLIBC that .ci/run makes: glibc 2.34" >&2
[ -d "${MKLROOT:-}" ] || echo "not tested, for want of the folder MKLROOT that .ci/run makes: MKL" >&2
wants nftables "the diagnosis of firewalls" nft
wants openssh-server "starting over ssh" ssh sshd
wants pkgconf "make install" pkg-config
wants "slurm-wlm and munge" "starting under Slurm" munged slurmctld slurmd srun
wants bsdutils "output to a terminal under restart" script
wants tmux "lockclock top" tmux
((EUID == 0)) || [ -n "${AS_ROOT:-}" ] || echo "not tested, for want of root or AS_ROOT=sudo: tests/privileged" >&2
((EUID)) || wants perl "another user at the status socket" perl
exit $status
