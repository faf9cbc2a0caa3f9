#!/usr/bin/env bash
# Runs munge and a Slurm cluster of four machines on loopback, for the present user, with all files in ./slurm.
# It takes five ports from the one given, and the four addresses of the list that follows.
# Clients set SLURM_CONF=slurm/slurm.conf.
set -euo pipefail
port=$1
addresses=$2
mkdir -p slurm/state
cd slurm
start() { setpriv --pdeathsig KILL "$@" & }

(umask 077; head -c 128 /dev/urandom > munge.key)
start munged --foreground --force --socket "$PWD/munge" --key-file munge.key --pid-file munge.pid --seed-file munge.seed
until [[ -S munge ]]; do sleep 0.1; done

cat > slurm.conf <<END
ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmctldPort=$port
SlurmUser=$(id -un)
SlurmdUser=$(id -un)
AuthInfo=socket=$PWD/munge
StateSaveLocation=$PWD/state
SlurmdSpoolDir=$PWD/%n
SlurmctldPidFile=$PWD/slurmctld.pid
SlurmdPidFile=$PWD/%n.pid
SlurmdParameters=config_overrides
ProctrackType=proctrack/linuxproc
MpiDefault=none
MailProg=/bin/true
NodeName=m[1-4] NodeHostname=localhost NodeAddr=$addresses Port=[$((port + 1))-$((port + 4))] CPUs=2
PartitionName=all Nodes=ALL Default=YES
END

export SLURM_CONF=$PWD/slurm.conf
start slurmctld -D
for machine in m1 m2 m3 m4; do start slurmd -D -N $machine; done
wait
