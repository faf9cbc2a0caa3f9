/* Threads take turns to store to a mapped file, and the next gives a sign. A second run of this program, with "read", takes those signs
   on its input and looks at the file. The first argument says how the turn is handed over, and the others are the mapping's megabytes
   and how many lines of a log each thread writes first. */
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { THREADS = 3, TURNS = 90, LINES = 100000 };

static char *mapping;
static const char *way;
static long length, traces, turn;
static atomic_long flag;
static pthread_barrier_t barrier;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;

static int is(const char *name) { return !strcmp(way, name); }

/* Half are on one page, and the others all over. */
static long place(long turn) { return turn % 2 || is("logger") ? turn : length / TURNS * turn; }

static void take(long turn) {
    if (turn) printf("%ld %ld\n", turn - 1, place(turn - 1));
    if (turn % 4 != 1) fflush(stdout);
    mapping[place(turn)] = 1;
}

static void *work(void *number) {
    int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0600);
    for (long trace = 0; trace < traces; trace++)
        if (write(log, "trace\n", 6) != 6) abort();
    for (long next = 0; next < (is("logger") ? 2 * THREADS : TURNS); next++) {
        if (is("barrier")) pthread_barrier_wait(&barrier);
        if (next % THREADS != (long)number) continue;
        while (is("logger") && atomic_load_explicit(&flag, memory_order_acquire) != next)
            if ((long)number < THREADS - 1) sched_yield();
            else if (write(log, "waiting\n", 8) != 8) abort();
        while (is("flag") && atomic_load_explicit(&flag, memory_order_acquire) != next) sched_yield();
        if (is("mutex")) pthread_mutex_lock(&mutex);
        while (is("mutex") && turn != next) pthread_cond_wait(&changed, &mutex);
        take(next);
        if (is("mutex")) turn++, pthread_cond_broadcast(&changed), pthread_mutex_unlock(&mutex);
        if (is("flag") || is("logger")) atomic_store_explicit(&flag, next + 1, memory_order_release);
    }
    return NULL;
}

static void *print(void *unused) {
    for (long line = 0; line < LINES; line++) mapping[line] = 1, printf("%ld %ld\n", line, line);
    return unused;
}

static int read_signs(void) {
    long count = 0, number, offset;
    for (int file = -1; scanf("%ld %ld", &number, &offset) == 2; count++) {
        char byte = 0;
        if (file < 0) file = open("data", O_RDONLY);
        if (number != count) return printf("line %ld came for %ld\n", number, count), 0;
        if (pread(file, &byte, 1, offset) != 1 || byte != 1) return printf("line %ld came before its store\n", count), 0;
    }
    return printf("%ld\n", count), 0;
}

int main(int count, char **words) {
    way = words[1];
    if (count < 4) return read_signs();
    length = atol(words[2]) << 20, traces = atol(words[3]);
    int file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600), team = is("print") ? 1 : THREADS;
    for (long end = 4096; end <= length; end += 4096)
        if (pwrite(file, "\2", 1, end - 1) != 1) return 1;
    mapping = mmap(NULL, length, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    pthread_t threads[THREADS];
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (long index = 0; index < team; index++) pthread_create(&threads[index], NULL, is("print") ? print : work, (void *)index);
    for (long index = 0; index < team; index++) pthread_join(threads[index], NULL);
}
