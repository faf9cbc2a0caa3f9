# Stands in for ssh. Each host has its own name, and its own disk at ./scratch.
while [[ $1 == -* ]]; do shift; done
host=$1
shift
mkdir -p "disk-$host"
exec unshare -u -m sh -c 'hostname "machine${0##*.}" && mount --bind "disk-$0" scratch && exec sh -c "$1"' "$host" "$*"
