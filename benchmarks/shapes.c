// `wave.c`'s computation, written in the other ways that solvers are. All shapes give one digest, and one that is
// much slower than the plain one, or sends much more, shows a cliff. The options may be combined.
//
//   make build/shapes
//   lockclock run --nodes 4 --workers-per-node 4 --summary -- build/shapes --threads 16 --by-hand 1 --reduce 1
#include "common.h"

static long threads = 4, planes = 512, side = 128, steps = 60;
static long buffers = 2;      // with three, a step writes a buffer that it does not read
static long barriers = 1;     // in each step, between parts of each slab
static long by_hand;          // the barrier is a mutex, a counter and a condition variable
static long reduce;           // every step adds to one sum under a mutex, and all read it after the barrier
static long rotate;           // one thread turns shared pointers round, between two barriers
static long respawn;          // `main` creates and joins the threads for each step
static long shift_every;      // the slabs' edges move after so many steps
static long own_fill;         // each thread fills its slab, and not `main`
static long snapshot_every;   // the first thread reads one row of every plane after so many steps

static float *field[3], *model;
static long first_step, last_step;
static double halfway, finish;
static pthread_barrier_t barrier;
static struct { pthread_mutex_t lock; pthread_cond_t turned; long arrived, turn; } gate = {
    PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER, 0, 0};
static struct { pthread_mutex_t lock; long arrivals[2]; uint64_t snapshots; } total = {.lock = PTHREAD_MUTEX_INITIALIZER};

static long row(void) { return side + 2 * HALO; }
static long plane(void) { return row() * row(); }
static long cell(long x, long y) { return (x + HALO) * plane() + (y + HALO) * row() + HALO; }

static void meet(void) {
    if (!by_hand) return (void)pthread_barrier_wait(&barrier);
    pthread_mutex_lock(&gate.lock);
    long turn = gate.turn;
    if (++gate.arrived == threads) gate.arrived = 0, gate.turn++, pthread_cond_broadcast(&gate.turned);
    while (turn == gate.turn) pthread_cond_wait(&gate.turned, &gate.lock);
    pthread_mutex_unlock(&gate.lock);
}

static long edge(long thread, long time) {
    long moves = shift_every && thread > 0 && thread < threads;
    return planes * thread / threads + (moves ? hash(time / shift_every * threads + thread) % (planes / threads / 2) : 0);
}

static void fill(long first, long end) {
    for (long x = first; x < end; x++)
        for (long y = 0; y < side; y++)
            for (long z = 0; z < side; z++) {
                uint64_t noise = hash((x * side + y) * side + z);
                model[(x * side + y) * side + z] = 0.06f + noise % 1024 * 2e-5f;
                field[1][cell(x, y) + z] = (noise >> 20) % 65536 / 65536.f - 0.5f;
            }
}

// The buffer of an earlier (-1), the present (0) or the next (1) field.
static float *buffer(long time, long which) { return field[((rotate ? 0 : time) + 1 + which) % buffers]; }

static void advance(long first, long end, long time) {
    float *old = buffer(time, -1), *present = buffer(time, 0), *next = buffer(time, 1);
    for (long x = first; x < end; x++)
        for (long y = 0; y < side; y++) {
            long at = cell(x, y);
            if (next != old) memcpy(next + at, old + at, side * sizeof *next);
            step_row(next + at, present + at, model + (x * side + y) * side, side, row(), plane());
        }
}

static void step(long me, long time) {
    long first = edge(me, time), width = edge(me + 1, time) - first;
    for (long part = 0; part < barriers; part++) {
        if (part > 0) meet();
        advance(first + width * part / barriers, first + width * (part + 1) / barriers, time);
    }
    if (reduce) {
        pthread_mutex_lock(&total.lock);
        total.arrivals[time & 1]++;
        pthread_mutex_unlock(&total.lock);
    }
    if (!respawn || reduce || rotate || snapshot_every) meet();
    require(!reduce || total.arrivals[time & 1] == (time / 2 + 1) * threads, "the sum is wrong");
    if (me == 0 && snapshot_every && time % snapshot_every == 0)
        for (long x = 0; x < planes; x++) total.snapshots += hash((int)(buffer(time, 1)[cell(x, side / 2) + x % side] * 1e4f));
    if (rotate && me == 0) {
        float *oldest = field[0];
        memmove(field, field + 1, (buffers - 1) * sizeof *field);
        field[buffers - 1] = oldest;
    }
    if (rotate) meet();
}

static void *work(void *number) {
    long me = (long)number;
    if (own_fill && first_step == 0) fill(edge(me, 0), edge(me + 1, 0)), meet();
    for (long time = first_step; time < last_step; time++) {
        if (me == 0 && time == steps / 2) halfway = now();
        step(me, time);
    }
    if (me == 0) finish = now();
    return NULL;
}

static uint64_t digests[1024];

static void *summarise(void *number) {
    uint64_t digest = 0;
    for (long x = edge((long)number, steps - 1); x < edge((long)number + 1, steps - 1); x++)
        for (long at = cell(x, 0); at < cell(x, side); at++) {
            uint32_t bits;
            memcpy(&bits, &buffer(steps, 0)[at], sizeof bits);
            digest += hash(at) * bits;
        }
    digests[(long)number] = digest;
    return NULL;
}

int main(int argc, char **argv) {
    parse(argc, argv, (Option[]){{"--threads", &threads}, {"--planes", &planes}, {"--side", &side}, {"--steps", &steps},
        {"--buffers", &buffers}, {"--barriers", &barriers}, {"--by-hand", &by_hand}, {"--reduce", &reduce},
        {"--rotate", &rotate}, {"--respawn", &respawn}, {"--shift-every", &shift_every}, {"--own-fill", &own_fill},
        {"--snapshot-every", &snapshot_every}, {"--timed", &timed}, {NULL, NULL}});
    require(threads > 0 && threads <= 1024 && planes >= 2 * threads && steps >= 2 && barriers > 0 &&
            (buffers == 2 || buffers == 3), "those sizes do not fit together");
    double start = now();
    for (int f = 0; f < buffers; f++) field[f] = zeroed((planes + 2 * HALO) * plane(), sizeof(float));
    model = zeroed(planes * side * side, sizeof *model);
    if (!own_fill) fill(0, planes);
    pthread_barrier_init(&barrier, NULL, threads);
    for (; first_step < steps; first_step = last_step) {
        last_step = respawn ? first_step + 1 : steps;
        run_threads(threads, work);
    }
    run_threads(threads, summarise);
    uint64_t digest = 0;
    for (long i = 0; i < threads; i++) digest += digests[i];
    printf("{\"seconds\":%.2f,\"step_ms\":%.2f,\"snapshots\":\"%016lx\",\"digest\":\"%016lx\"}\n", now() - start,
           (finish - halfway) * 1e3 / (steps - steps / 2), total.snapshots, digest);
}
