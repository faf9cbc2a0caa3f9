L=target/quick/lockclock
r(){ w=$1; n=$2; shift 2; rm -f /tmp/stats.sec
env "$@" timeout 30 $L bench $w --workers $n --nodes 8 --seconds 2 --json 2>/dev/null | tail -1 | python3 -c "
import json,sys;d=json.load(sys.stdin);print('$w $*'.replace('STATS=1',''),d['ok'] or 'BAD',d['sections_per_s'],d['hold_p50_us'],end=' ')"; sed 's/STATS//' /tmp/stats.sec 2>/dev/null || echo; }
h(){ r hot 500 STATS=1 "$@"; }
if [ -e x.sh ]; then
h; h WARM=2; h NEXT=1; h NEXT=2; h AHEAD=4 NEXT=2; h AHEAD=8 NEXT=2; h AHEAD=4 NEXT=2 WARM=2; h AHEAD=4 NEXT=1 WARM=2; h WAKER=1; h WAKER=2; h AHEAD=32 NEXT=2 WARM=2; h AHEAD=8 NEXT=2 WAKER=2; h
for i in 1 2 3; do r records 64 LOOK=0; r records 64 LOOK=1; done
else h; h; r records 64; r records 64; r records 64; fi
