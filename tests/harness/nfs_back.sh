# shellcheck shell=bash
# A job that restarts, on three machines with a mount each. They trust a file's attributes for 60 s, as NFS does for one that has been idle.
# The program says "at one" and "at two". A checkpoint is taken at the first, and a node is killed at the second. In the control all have one mount.
. "$HERE/back.sh"
. "$HERE/nfs.sh"
sed 's/checked + 3 /checked + 60 /' "$(dirname "$(realpath "$HERE/nfs.sh")")/nfs_client.c" | cc -O2 -w -x c - -o patient || harness "cannot compile"
checkpoints() { "$LC" status --name "$NAME" --json | python3 -c 'import json,sys; print(json.load(sys.stdin)["restart"]["checkpoints"])'; }
has_new_checkpoint() { [ "$(checkpoints)" -gt "$BEFORE" ]; }
go_back_once() {
    cue one; cue two; natively; : >out; : >err
    (umask 077; head -c 32 /dev/urandom >key)
    local own='./patient server shared'
    is_control && own=true
    LIMIT=100
    for index in 2 1 0; do
        unshare -m sh -c "$own"' && cd shared && exec "$@"' sh timeout -k 2 $LIMIT "$LC" run --name "$NAME" --hosts 127.0.0.1,127.0.0.2,127.0.0.3 \
            --host-index $index --key-file ../key --workers-per-node 1 --on-failure restart --checkpoint-every 5s -- ../prog >>out 2>>err </dev/null &
        JOB=$!
    done
    at one; BEFORE=$(checkpoints); eventually has_new_checkpoint
    cue one; at two; fail
    cue two; finish
}
