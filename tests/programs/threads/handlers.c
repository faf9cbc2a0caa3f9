/* A signal handler writes to shared pages while its thread waits at a barrier, and another thread changes those pages.
 *
 * The reader's node sends it the changed pages during the wait, since it has read them after every barrier so far.
 *   late:     the other thread first publishes many times, so the job's time leaves the reader's far behind
 *   recalled: the other thread also asks for a page that only the reader has used, while the handler is still running
 */
#include "common.h"
#include <signal.h>
#include <sys/time.h>

enum { PAGES = 48, WORDS = 512, BLOCK_BYTES = 64 * 4096, HABIT_STEPS = 10, TRIALS = 3, PUBLICATIONS = 60 };

static struct { volatile long tally, step, news[WORDS - 2]; } *halo;
static volatile long *diary;
static pthread_barrier_t both, alone;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int is_recalled, sections;

static __thread volatile long counted;
static __thread long handler_ms;

static void count(void) {
    for (int page = 0; page < PAGES; page++) halo[page].tally++;
    counted++;
}

static void on_alarm(int signal) {
    struct timespec end = after_ms(CLOCK_MONOTONIC, handler_ms), now;
    do {
        count();
        now = after_ms(CLOCK_MONOTONIC, 0);
    } while (now.tv_sec < end.tv_sec || (now.tv_sec == end.tv_sec && now.tv_nsec < end.tv_nsec));
}

static void alarm_soon(void) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGALRM, ._sigev_un._tid = gettid()};
    timer_t timer;
    CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
    CHECK(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 20000000}, NULL) == 0);
}

static void *reader(void *unused) {
    handler_ms = is_recalled ? 150 : 0;
    for (long step = 1, trials = 0; trials < TRIALS; step++) {
        *diary = step;
        count();
        long before = counted;
        if (step % HABIT_STEPS == 0) alarm_soon();
        pthread_barrier_wait(&both);
        if (step % HABIT_STEPS == 0)
            for (trials++; counted == before;) usleep(1000);
        for (int page = 0; page < PAGES; page++) CHECK(halo[page].step == step && halo[page].tally == counted);
        pthread_barrier_wait(&both);
    }
    return unused;
}

static void publish_often(long step) {
    for (int i = 0; i < PUBLICATIONS; i++) {
        halo[0].news[i] = step;
        pthread_mutex_lock(&mutex);
        sections++;
        pthread_mutex_unlock(&mutex);
        pthread_barrier_wait(&alone);
    }
}

static void *writer(void *unused) {
    for (long step = 1; step <= TRIALS * HABIT_STEPS; step++) {
        int is_trial = step % HABIT_STEPS == 0;
        if (is_trial) usleep(60000);
        if (is_trial && !is_recalled) publish_often(step);
        for (int page = 0; page < PAGES; page++) halo[page].step = step;
        if (is_trial) {
            pthread_barrier_wait(&alone);
            usleep(20000);
            CHECK(diary[1] == 0);
        }
        pthread_barrier_wait(&both);
        pthread_barrier_wait(&both);
    }
    return unused;
}

int main(int argc, char **argv) {
    is_recalled = strcmp(argv[1], "recalled") == 0;
    halo = aligned_alloc(BLOCK_BYTES, BLOCK_BYTES), diary = aligned_alloc(BLOCK_BYTES, BLOCK_BYTES);
    memset(halo, 0, BLOCK_BYTES), diary[1] = 0;
    pthread_barrier_init(&both, NULL, 2), pthread_barrier_init(&alone, NULL, 1);
    signal(SIGALRM, on_alarm);
    pthread_t threads[] = {start(reader, NULL), start(writer, NULL)};
    finish(threads[0]), finish(threads[1]);
    puts("no count was lost");
}
