b(){ timeout 30 target/release/lockclock bench "$@" --nodes 8 --seconds 2 --warmup 1 --json | python3 -c "
import json,sys; j=json.load(sys.stdin); print('%s%d'%('' if j['ok'] else 'WRONG',j['sections_per_s']/1000),end='k ')"; }
all(){ echo -n "$*: "; (export "$@"; b records --workers 64; b records --workers 64 --skew 0.99; b hot); echo; }
cc -O2 -o /tmp/wf benchmarks/wire_floor.c; s=$(( $(date +%s)+2 )); H=$(seq -s, -f 127.0.1.%g 1 8); for i in 0 1 2 3 4 5 6 7; do /tmp/wf udp $i $H 1 8 $s 2 & done | awk '{s+=$4} END{print "floor",s}'
all X=1; all NS=50; all NS=200; all NS=200 WS=30; all NS=200 WS=300;  all WS=300; all NS=200 DECK=1 DS=200; all NS=200 DECK=3 DS=300; all NS=200 DECK=3 DS=300 WS=300
