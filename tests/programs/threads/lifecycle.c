/* Create, join, detach, exit, self, equal and attributes; creation from any thread. */
#include "common.h"
#include <semaphore.h>
#include <signal.h>

static pthread_t main_thread, seen_self, created;
static sem_t done;
static int cleaned;

static void *note_self(void *unused) {
    seen_self = pthread_self();
    CHECK(!pthread_equal(seen_self, main_thread) && pthread_equal(seen_self, created));
    char name[16];
    CHECK(pthread_setname_np(seen_self, "noted") == 0);
    CHECK(pthread_getname_np(seen_self, name, sizeof name) == 0 && strcmp(name, "noted") == 0);
    return unused;
}

static void clean(void *amount) { cleaned += (long)amount; }

static void *leave_early(void *result) {
    pthread_cleanup_push(clean, (void *)5);
    pthread_exit(result);
    pthread_cleanup_pop(0);
    return NULL;
}

/* Each level hands its children arguments on its own stack. */
struct span { long from, to, sum; };

static void *sum_span(void *argument) {
    struct span *span = argument;
    if (span->to - span->from <= 125) {
        for (long i = span->from; i < span->to; i++) span->sum += i;
        return NULL;
    }
    long middle = (span->from + span->to) / 2;
    struct span left = {span->from, middle, 0}, right = {middle, span->to, 0};
    pthread_t first = start(sum_span, &left), second = start(sum_span, &right);
    finish(first);
    finish(second);
    span->sum = left.sum + right.sum;
    return NULL;
}

static void *use_deep_stack(void *unused) {
    volatile char scratch[48 << 20];
    for (size_t i = 0; i < sizeof scratch; i += 1 << 16) scratch[i] = 1;
    sem_post(&done);
    return unused;
}

static void *join_other(void *thread) { return finish(*(pthread_t *)thread); }

static void *wait_until_done(void *unused) {
    sem_wait(&done);
    return unused;
}

int main(void) {
    main_thread = pthread_self();
    sem_init(&done, 0, 0);
    printf("joining oneself: %s\n", strerror(pthread_join(main_thread, NULL)));

    CHECK(pthread_create(&created, NULL, note_self, NULL) == 0);
    pthread_t thread = created;
    finish(thread);
    printf("self is the creator's handle: %d\n", pthread_equal(thread, seen_self) != 0);

    long result = (long)finish(start(leave_early, (void *)42));
    printf("pthread_exit gave %ld, cleaned %d\n", result, cleaned);

    struct span all = {0, 1000, 0};
    sum_span(&all);
    printf("tree sum %ld\n", all.sum);

    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
    pthread_attr_setstacksize(&attributes, 64 << 20);
    CHECK(pthread_create(&thread, &attributes, use_deep_stack, NULL) == 0);
    sem_wait(&done);

    thread = start(leave_early, (void *)7);
    printf("joined by a sibling: %ld\n", (long)finish(start(join_other, &thread)));

    thread = start(wait_until_done, (void *)9);
    struct timespec soon = after_ms(CLOCK_REALTIME, 20);
    printf("tryjoin: %s\n", strerror(pthread_tryjoin_np(thread, NULL)));
    printf("timedjoin: %s\n", strerror(pthread_timedjoin_np(thread, NULL, &soon)));
    CHECK(pthread_kill(thread, 0) == 0);
    CHECK(pthread_detach(thread) == 0);
    printf("joining a detached thread: %s\n", strerror(pthread_join(thread, NULL)));
    printf("processors: %ld\n", sysconf(_SC_NPROCESSORS_ONLN));
    return 0;
}
