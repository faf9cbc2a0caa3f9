// A migration that keeps its source's wavefield in memory, as a plain threads program: the hard case for checkpoints.
//
// Each thread takes shots from a queue. It stores a snapshot every --every steps on the way forward, and reads them all
// back as it steps the receivers' field. So every shot rewrites all of its thread's memory: 147 MB with the defaults, or
// 38 GB for 256 threads. A snapshot that comes back changed fails the run.
// The digest is a sum over the shots, so native runs of parts, by --first and --shots, add up to that of the whole.
// --log 1 has each thread print when it began and ended on stderr.
#include "common.h"

static long threads = 4, first = 0, shots = 4, steps = 4800, every = 24, seed = 1, logs = 0;
static long aperture = 48, depth = 80;

typedef struct { float *field[2], *model, *snapshots, *image; } Arrays;

static double start;
static struct { pthread_mutex_t lock; long taken, done, spoilt; uint64_t digest; } queue = {.lock = PTHREAD_MUTEX_INITIALIZER};

static long row(void) { return depth + 2 * HALO; }
static long plane(void) { return (aperture + 2 * HALO) * row(); }
static long padded(void) { return (aperture + 2 * HALO) * plane(); }
static long columns(void) { return aperture * aperture; }
static long cells(void) { return columns() * depth; }
static long top(long column) { return (column / aperture + HALO) * plane() + (column % aperture + HALO) * row() + HALO; }
static float *snapshot(const Arrays *a, long time) { return a->snapshots + time / every * cells(); }
static float wavelet(long t) { return t > 40 ? 0 : sinf(t * 0.3f) * (1 - cosf(t * 0.157f)); }

static uint64_t checksum(const float *values, uint64_t salt) {
    uint64_t sum = 0;
    for (long i = 0; i < cells(); i++) {
        uint32_t bits;
        memcpy(&bits, values + i, sizeof bits);
        sum += bits * (uint64_t)(uint32_t)(2 * i + 1);
    }
    return hash(sum + hash(salt));
}

static void clear_fields(const Arrays *a) {
    for (int f = 0; f < 2; f++) memset(a->field[f], 0, padded() * sizeof(float));
}

static float *advance(const Arrays *a, long time) {
    float *next = a->field[time & 1];
    for (long c = 0; c < columns(); c++)
        step_row(next + top(c), a->field[~time & 1] + top(c), a->model + c * depth, depth, row(), plane());
    return next;
}

// Both passes give the checksum of the snapshots.
static uint64_t forward(const Arrays *a, long shot) {
    uint64_t sum = 0;
    clear_fields(a);
    for (long time = 0; time < steps; time++) {
        float *source = advance(a, time);
        source[top(hash(shot) % columns()) + 2] += wavelet(time);
        if (time % every) continue;
        for (long c = 0; c < columns(); c++) memcpy(snapshot(a, time) + c * depth, source + top(c), depth * sizeof(float));
        sum += checksum(snapshot(a, time), time);
    }
    return sum;
}

static uint64_t backward(const Arrays *a, long shot) {
    uint64_t sum = 0;
    clear_fields(a);
    memset(a->image, 0, cells() * sizeof(float));
    for (long time = steps - 1; time >= 0; time--) {
        float *receiver = advance(a, time);
        receiver[top(hash(shot + time) % columns()) + 2] += wavelet(time % 41);
        if (time % every) continue;
        const float *source = snapshot(a, time);
        for (long c = 0; c < columns(); c++)
            for (long z = 0; z < depth; z++) a->image[c * depth + z] += source[c * depth + z] * receiver[top(c) + z];
        sum += checksum(source, time);
    }
    return sum;
}

static long take_shot(void) {
    pthread_mutex_lock(&queue.lock);
    long taken = queue.taken++;
    pthread_mutex_unlock(&queue.lock);
    return first + taken;
}

static void *work(void *number) {
    double began = now();
    Arrays a = {{zeroed(padded(), sizeof(float)), zeroed(padded(), sizeof(float))}, zeroed(cells(), sizeof(float)),
                zeroed(steps / every * cells(), sizeof(float)), zeroed(cells(), sizeof(float))};
    long done = 0, spoilt = 0;
    uint64_t digest = 0;
    for (long shot; (shot = take_shot()) < first + shots; done++) {
        for (long i = 0; i < cells(); i++)
            a.model[i] = 0.06f + i % depth / 20 * 0.004f + hash(i + hash(seed * 3 + shot * 1000)) % 1024 * 1e-6f;
        uint64_t stored = forward(&a, shot);
        spoilt += backward(&a, shot) != stored;
        digest += stored + checksum(a.image, shot);
    }
    if (logs)
        fprintf(stderr, "{\"thread\":%ld,\"began\":%.2f,\"ended\":%.2f,\"shots\":%ld}\n", (long)number, began - start,
                now() - start, done);
    pthread_mutex_lock(&queue.lock);
    queue.done += done, queue.spoilt += spoilt, queue.digest += digest;
    pthread_mutex_unlock(&queue.lock);
    free(a.field[0]), free(a.field[1]), free(a.model), free(a.snapshots), free(a.image);
    return NULL;
}

int main(int argc, char **argv) {
    parse(argc, argv, (Option[]){{"--threads", &threads}, {"--first", &first}, {"--shots", &shots}, {"--steps", &steps},
        {"--every", &every}, {"--seed", &seed}, {"--aperture", &aperture}, {"--depth", &depth}, {"--timed", &timed},
        {"--log", &logs}, {NULL, NULL}});
    require(every > 0 && steps % every == 0 && aperture > 0 && depth > 2, "those sizes do not fit together");
    start = now();
    run_threads(threads, work);
    int ok = queue.done == shots && !queue.spoilt;
    printf("{\"ok\":%s,\"seconds\":%.2f,\"digest\":\"%016lx\"}\n", ok ? "true" : "false", now() - start, queue.digest);
    return !ok;
}
