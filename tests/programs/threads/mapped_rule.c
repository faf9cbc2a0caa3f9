/* A file has its mappings' stores before anything looks at it, and they have its bytes after anything changes it. */
#include "stories.h"

enum { PAGE = 4096 };
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t barrier;
static volatile char *mapping;
static int turn;

static char *map(int file, size_t bytes, int access, off_t offset) { return mmap(NULL, bytes, access, MAP_SHARED, file, offset); }

static void *map_and_count(void *unused) {
    pthread_mutex_lock(&mutex);
    long *counters = (long *)map_file("data", PAGE);
    pthread_mutex_unlock(&mutex);
    pthread_barrier_wait(&barrier);
    for (int i = 0; i < 5; i++) pthread_mutex_lock(&mutex), counters[0]++, pthread_mutex_unlock(&mutex);
    munmap(counters, PAGE);
    return unused;
}

static void pass_turn(int awaited, int next) {
    for (int seen = -1; seen != awaited; usleep(1000)) {
        pthread_mutex_lock(&mutex);
        if ((seen = turn) == awaited) turn = next;
        pthread_mutex_unlock(&mutex);
    }
}

static void *watch(void *unused) {
    for (int step = 0; step < 5; step++) {
        pass_turn(1, 1);
        printf("%d\n", mapping[0]);
        pass_turn(1, 0);
    }
    return unused;
}

static void *store_and_sleep(void *unused) {
    for (int i = 0; i < 100; i++) pthread_mutex_lock(&mutex), mapping[i] = 's', pthread_mutex_unlock(&mutex);
    cue("stored");
    for (;;) pause();
    return unused;
}

int main(int argc, char **argv) {
    begin(argc, argv);
    int file = open("data", O_RDWR | O_CREAT, 0644), reading = open("data", O_RDONLY);
    CHECK(ftruncate(file, is("in-sections") ? PAGE : 3 * PAGE) == 0);
    if (is("in-sections")) {
        pthread_barrier_init(&barrier, NULL, TEAM);
        team(map_and_count);
    } else if (is("written")) {
        mapping = map(reading, PAGE, PROT_READ, 0);
        pthread_t thread = start(watch, NULL);
        for (char step = 1; step <= 5; step++) {
            CHECK(pwrite(file, &step, 1, 0) == 1);
            pass_turn(0, 1), pass_turn(0, 0);
        }
        finish(thread);
    } else if (is("msync") || is("fsync")) {
        mapping = map(file, PAGE, PROT_READ | PROT_WRITE, 0);
        start(store_and_sleep, NULL);
        await_cue("stored");
        CHECK((is("msync") ? msync((void *)mapping, PAGE, MS_SYNC) : fsync(file)) == 0);
        /* Nothing can be written back after this. */
        raise(SIGKILL);
    } else if (is("placed")) {
        char *room = mmap(NULL, 4 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        mapping = mmap(room + PAGE, 2 * PAGE, PROT_READ, MAP_SHARED | MAP_FIXED, reading, 0);
        mmap(room + 2 * PAGE, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
        CHECK(pwrite(file, "\1\2", 2, PAGE - 1) == 2);
        printf("%d %d\n", mapping[PAGE - 1], mapping[PAGE]);
        CHECK(munmap(room, 4 * PAGE) == 0 && pwrite(file, "\3", 1, 0) == 1);
    } else if (is("outside")) {
        mapping = map(reading, PAGE, PROT_READ, 0);
        CHECK(system("printf a 1<>data; (until [ -d asked ]; do sleep 0.01; done; printf b 1<>data; mkdir done) &") == 0);
        putchar(mapping[0]);
        cue("asked"), await_cue("done");
        CHECK(msync((void *)mapping, PAGE, MS_INVALIDATE) == 0);
        putchar(mapping[0]);
    } else if (is("overlapping")) {
        volatile char *low = map(file, 2 * PAGE, PROT_READ | PROT_WRITE, 0), *high = map(file, 2 * PAGE, PROT_READ | PROT_WRITE, PAGE);
        low[PAGE] = 42;
        CHECK(msync((void *)low, 2 * PAGE, MS_SYNC) == 0);
        high[1] = 43;
        printf("%d\n", high[0]);
        CHECK(munmap((void *)high, 2 * PAGE) == 0);
        printf("%d\n", low[PAGE + 1]);
    } else if (is("emptied")) {
        for (int pass = 0; pass < 3; pass++) {
            CHECK(pass == 1 ? truncate("data", 0) == 0 : close(open("data", O_WRONLY | O_TRUNC)) == 0);
            printf("%d\n", map_file("data", PAGE)[3] += 10);
        }
    } else if (is("appended")) {
        mapping = map(reading, 4 * PAGE, PROT_READ, 0);
        CHECK(pwrite(open("data", O_WRONLY | O_APPEND), "e", 1, 0) == 1);
        putchar(mapping[3 * PAGE]);
    } else {
        CHECK(!"a story");
    }
    return 0;
}
