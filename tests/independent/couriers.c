/* Threads that move megabytes between shared buffers and other threads' files, while signals interrupt them.
 *
 *     couriers largest=2000000
 *
 * A load is packed by one thread, written to a second's file by a third, read back by a fourth and checked by a fifth.
 * Every worker also queues numbered signals for the whole program. Only one more thread takes them, each exactly once.
 */
#include "client.h"
#include <semaphore.h>
#include <signal.h>
#include <sys/uio.h>

enum { MOST = 64, LINES = 5, SIGNALS = 3 };
enum leg { PACK, SEND, FETCH, UNPACK, LEGS };
enum way { STREAM, VECTORS, PLAIN, WAYS };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

static struct route {
    FILE *stream;
    int file;
    uint8_t *sent, *fetched;
    pthread_t thread;
    sem_t taken;
} routes[MOST];

static pthread_barrier_t barrier;
static sem_t over;
static uint8_t wishes[MOST];
static long largest;

static long size_of(long load) { return 3 + mix(1, load) % (largest >> mix(2, load) % 3 * 5); }
static uint8_t byte(long load, long at) { return load + at % 253; }
static enum way way_of(long load) { return mix(3, load) % WAYS; }

static void send_load(struct worker *me, struct route *route, long load) {
    long size = size_of(load) - (BOASTFUL && load > 20), third = size / 3, done;
    struct iovec parts[] = {{route->sent, third}, {route->sent + third, 1}, {route->sent + third + 1, size - third - 1}};
    if (way_of(load) == STREAM) {
        rewind(route->stream);
        for (int line = 0; line < LINES; line++) fprintf(route->stream, "%ld line %d\n", load, line);
        done = fwrite(route->sent, 1, size, route->stream);
    } else {
        done = way_of(load) == VECTORS ? pwritev(route->file, parts, 3, load % PAGE)
                                       : pwrite(route->file, route->sent, size, load % PAGE);
    }
    REQUIRE(me, done == size, "files %ld of the %ld bytes of load %ld were written: %m", done, size, load);
}

static void check_lines(struct worker *me, FILE *stream, long load) {
    char *text = NULL, wanted[LINE];
    size_t room = 0;
    for (int line = 0; line < LINES; line++) {
        snprintf(wanted, sizeof wanted, "%ld line %d\n", load, line);
        REQUIRE(me, getline(&text, &room, stream) > 0 && !strcmp(text, wanted), "files line %d of load %ld is wrong", line, load);
    }
    free(text);
}

static void fetch_load(struct worker *me, struct route *route, long load) {
    long size = size_of(load), half = size / 2;
    struct iovec parts[] = {{route->fetched, half}, {route->fetched + half, size - half}};
    if (way_of(load) == STREAM) rewind(route->stream), check_lines(me, route->stream, load);
    long done = way_of(load) == STREAM    ? (long)fread(route->fetched, 1, size, route->stream)
                : way_of(load) == VECTORS ? preadv(route->file, parts, 2, load % PAGE)
                                          : pread(route->file, route->fetched, size, load % PAGE);
    REQUIRE(me, done == size, "files %ld of the %ld bytes of load %ld were read: %m", done, size, load);
}

static void travel(struct worker *me, struct route *route, long load, enum leg leg) {
    long size = size_of(load);
    if (leg == SEND) return send_load(me, route, load);
    if (leg == FETCH) return fetch_load(me, route, load);
    if (leg == PACK) {
        route->sent = malloc(size), route->fetched = calloc(1, size + 1);
        for (long at = 0; at < size; at++) route->sent[at] = byte(load, at);
        return;
    }
    for (long at = 0; at <= size; at++)
        REQUIRE(me, route->fetched[at] == (at < size ? byte(load, at) : 0), "files byte %ld of load %ld is wrong", at, load);
    free(route->sent), free(route->fetched);
}

static void ignore(int signal) { (void)signal; }

static void take(int signal, siginfo_t *about, void *context) {
    (void)signal, (void)context, sem_post(&routes[about->si_value.sival_int].taken);
}

static void *take_signals(void *queued) {
    pthread_sigmask(SIG_UNBLOCK, queued, NULL);
    while (sem_wait(&over)) {}
    return NULL;
}

static void queue_signals(struct worker *me) {
    int count = draw(me, SIGNALS + 1);
    sem_t *taken = &routes[me->index].taken;
    REQUIRE(me, sem_trywait(taken), "signals one was taken twice");
    for (int at = 0; at < count; at++)
        REQUIRE(me, !sigqueue(getpid(), SIGRTMIN, (union sigval){.sival_int = me->index}), "signals one could not be queued: %m");
    for (int at = 0; at < count;) at += !sem_wait(taken);
    record(me, "K signals_taken %d\n", count);
}

static void open_route(struct worker *me) {
    char path[PAGE];
    struct route *route = &routes[me->index];
    snprintf(path, sizeof path, "%s/%d.stream", setting("folder", "."), me->id), route->stream = fopen(path, "w+");
    snprintf(path, sizeof path, "%s/%d.file", setting("folder", "."), me->id), route->file = open(path, O_RDWR | O_CREAT, 0644);
    if (!route->stream || route->file < 0) perror(path), exit(2);
    route->thread = pthread_self();
    sem_init(&route->taken, 0, 0);
}

static void *work(void *index) {
    struct worker me = enrol((intptr_t)index);
    long turn = 0;
    open_route(&me), meet(&me, &barrier, -1);
    do {
        for (enum leg leg = 0; leg < LEGS; leg++) {
            int route = (me.index + mix(turn, leg) % workers) % workers;
            pthread_kill(routes[draw(&me, workers)].thread, SIGUSR1);
            travel(&me, &routes[route], turn * workers + route, leg);
            if (leg == PACK) queue_signals(&me);
            if (leg == UNPACK) wishes[me.index] = tick(&me);
            meet(&me, &barrier, turn * LEGS + leg);
        }
    } while (turn++, !memchr(wishes, 1, workers));
    record(&me, "K loads_carried %ld\nK audits 1\nE\n", turn);
    return NULL;
}

int main(int count, char **arguments) {
    static sigset_t queued;
    pthread_t threads[MOST];
    (void)count, configure(arguments);
    largest = atol(setting("largest", "2000000"));
    if (workers > MOST) return fputs("the couriers do not fit\n", stderr), 2;
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, NULL);
    sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = take, .sa_flags = SA_SIGINFO}, NULL);
    sigaddset(&queued, SIGRTMIN), pthread_sigmask(SIG_BLOCK, &queued, NULL);
    pthread_barrier_init(&barrier, NULL, workers), sem_init(&over, 0, 0);
    for (intptr_t index = 1; index < workers; index++)
        if (pthread_create(&threads[index], NULL, work, (void *)index)) return 2;
    if (pthread_create(&threads[0], NULL, take_signals, &queued)) return 2;
    work(0), sem_post(&over);
    for (int index = 0; index < workers; index++) pthread_join(threads[index], NULL);
}
