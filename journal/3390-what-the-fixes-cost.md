# What the fixes cost

Did the bug fixes between `5a2cc713` (0.5.0) and `686ec669` slow ordinary jobs? On five small ones, no cost shows beyond the spread of three runs.

The machine was virtual, with 32 AMD EPYC cores, 128 GiB and Linux 6.18, and ran nothing else; its host had other tenants. Both commits were built with the `quick` profile, which has no link-time optimisation, so the figures are not a release's. Each job ran on four emulated machines over loopback, in the default mode. The commits ran alternately, the old one first, three times each and with no warm-up.

## Every run

| Job | Unit | `5a2cc713` | Median | `686ec669` | Median | Change |
|---|---|---|---|---|---|---|
| `bench records`, Zipf 0.99 | sections/s | 78,397; 83,853; 74,254 | 78,397 | 83,846; 78,396; 76,707 | 78,396 | 0.0% |
| `bench hot` | sections/s | 26,446; 28,852; 30,917 | 28,852 | 28,289; 28,852; 27,627 | 28,289 | -2.0% |
| `survey` | s | 1.50; 1.48; 1.53 | 1.50 | 1.47; 1.55; 1.47 | 1.47 | -2.0% |
| `solver` | s | 1.10; 1.08; 1.14 | 1.10 | 1.11; 1.09; 1.15 | 1.11 | +0.9% |
| Producers and consumers | items/s | 2,695; 2,044; 2,031 | 2,044 | 2,729; 2,069; 2,000 | 2,069 | +1.2% |
| All five, elapsed | s | 16.80; 16.72; 16.85 | 16.80 | 16.70; 16.84; 16.73 | 16.73 | -0.4% |
| All five, processor time | s | 210.9; 213.2; 212.8 | 212.8 | 216.3; 213.3; 212.5 | 213.3 | +0.2% |

Every answer was right. `ok` was true wherever it is printed, and all six runs gave the native digests: `25342f1cfd8ea13b` for `survey` and `82a24148b1ddab76` for `solver`.

## What is beyond the spread

Nothing: in every row the two ranges overlap. Two new medians lie just outside the old range: `survey`'s, 0.01 s below it, and the processor time's, 0.15 s above it. Both have moved by less than the old range is wide, so neither counts as a gain or a loss.

The old ranges are 12% of the median for `records`, 15% for `hot`, 3% for `survey`, 5% for `solver` and 32% for the queue, so a smaller cost could hide in them. The queue's first run was a third faster on both commits, for a reason that was not looked into.

Not measured: a link with delay, real machines, full sizes, failures, and `gradient`, which was only built. `survey` and `solver` end within two seconds, so they say little about checkpoints.

## The command

In a checkout of each commit, with the program below as `build/queue.c`:

```sh
make quick-product
make build/survey build/solver build/gradient
target/quick/lockclock cc -O2 -pthread -o build/queue build/queue.c -lm
```

One run follows. The native digests come from `survey` and `solver` with the same arguments, without `lockclock run`.

```sh
L=target/quick/lockclock
export OMP_NUM_THREADS=16
f() { tail -n 1 | grep -oE "\"($1)\":[^],}[]+" | tr -d '"' | xargs; }
r=$(timeout 8 $L bench records --nodes 4 --skew 0.99 --seed 3390 --seconds 4 --json | f 'ok|sections_per_s')
h=$(timeout 9 $L bench hot --nodes 4 --seed 3390 --seconds 4 --json | f 'ok|sections_per_s')
s=$(timeout 17 $L run --nodes 4 --workers-per-node 4 -- build/survey --threads 16 --shots 4 --steps 300 | f 'ok|seconds|digest')
o=$(timeout 17 $L run --nodes 4 --workers-per-node 4 -- build/solver --planes 130 --side 96 --steps 100 | f 'seconds|digest')
q=$(timeout 8 $L run --nodes 4 -- build/queue | f 'ok|items_per_s')
echo "records $r | hot $h | survey $s | solver $o | queue $q"
```

Two producers and two consumers share a ring of eight items for four seconds, and signal within the section:

```c
#include "../benchmarks/common.h"
static pthread_mutex_t m = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t room = PTHREAD_COND_INITIALIZER, item = PTHREAD_COND_INITIALIZER;
static long ring[8], in, out, producers = 2, wrong;
static void *produce(void *a) {
  for (double end = now() + 4; now() < end;) {
    pthread_mutex_lock(&m);
    while (in - out == 8) pthread_cond_wait(&room, &m);
    ring[in % 8] = in; in++;
    pthread_cond_signal(&item);
    pthread_mutex_unlock(&m);
  }
  pthread_mutex_lock(&m);
  producers--;
  pthread_cond_broadcast(&item);
  pthread_mutex_unlock(&m);
  return a;
}
static void *consume(void *a) {
  for (int more = 1; more;) {
    pthread_mutex_lock(&m);
    while (in == out && producers) pthread_cond_wait(&item, &m);
    if ((more = in != out)) {
      wrong += ring[out % 8] != out; out++;
      pthread_cond_signal(&room);
    }
    pthread_mutex_unlock(&m);
  }
  return a;
}
int main(void) {
  pthread_t t[4];
  double began = now();
  for (int i = 0; i < 4; i++) pthread_create(t + i, 0, i % 2 ? consume : produce, 0);
  for (int i = 0; i < 4; i++) pthread_join(t[i], 0);
  printf("{\"ok\":%s,\"items_per_s\":%.0f}\n", in == out && !wrong ? "true" : "false", out / (now() - began));
}
```
