# shellcheck shell=bash
# Three machines that mount one folder, each with a cache of its own. In the control they have one mount, and so one cache.
cc -O2 -w "$(dirname "$(realpath "$HERE/nfs.sh")")/nfs_client.c" -o client && mkdir server shared || harness "cannot compile"
trap 'cd /; umount -l "$WORK/shared" 2>/dev/null; rm -rf "$WORK"' EXIT
./client server shared || harness "cannot mount with FUSE"
# natively ARGUMENTS runs the program on such a mount.
natively() { native env -C shared ../prog "$@"; rm -rf shared/*; }
# machines SECONDS OPTIONS -- PROGRAM runs a job there, and sets STATUS.
machines() {
    LIMIT=$1; shift
    (umask 077; head -c 32 /dev/urandom >key); : >out; : >err
    local own='./client server shared' jobs=() hosts=127.0.0.1,127.0.0.2,127.0.0.3 network='' plug=true
    is_control && own=true
    # Wardens that cannot see each other's processes must each have a network of their own.
    if [[ "$*" = *restart* ]]; then
        exec 9</proc/self/ns/net
        ip link show switch >/dev/null 2>&1 || ip link add switch up type bridge || harness "no bridge"
        hosts=10.0.0.1,10.0.0.2,10.0.0.3 network=-n
        plug='ip link add eth0 type veth peer name $PORT netns /proc/self/fd/9 && ip address add $ADDRESS/24 dev eth0 && ip link set eth0 up &&
            ip link set lo up && nsenter --net=/proc/self/fd/9 ip link set $PORT master switch up && exec 9<&-'
    fi
    for index in 0 1 2; do
        PORTS=$((${PORTS:-0} + 1))
        PORT=port$PORTS ADDRESS=10.0.0.$((index + 1)) \
            unshare -m $network -p -f --mount-proc --kill-child sh -c "$plug && $own"' && cd shared && "$@"; exit' sh timeout -k 2 "$LIMIT" \
            "$LC" run --name "$NAME" --hosts $hosts --host-index $index --key-file ../key "$@" >>out 2>>err </dev/null &
        jobs+=($!); echo $! >machine$index.pid
    done
    wait "${jobs[0]}"; STATUS=$?; wait "${jobs[@]:1}"
}
