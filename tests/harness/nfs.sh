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
    local own='./client server shared' jobs=()
    is_control && own=true
    for index in 0 1 2; do
        unshare -m -p -f --mount-proc --kill-child sh -c "$own"' && cd shared && "$@"; exit' sh timeout -k 2 "$LIMIT" \
            "$LC" run --name "$NAME" --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --host-index $index --key-file ../key "$@" >>out 2>>err </dev/null &
        jobs+=($!)
    done
    wait "${jobs[0]}"; STATUS=$?; wait "${jobs[@]:1}"
}
