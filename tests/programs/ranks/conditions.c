/* Condition variables and barriers in regions. */
#include "check.h"

enum { SLOTS = 3, ITEMS = 300 };

struct item {
    long number, square;
};

/* Even ranks produce and odd ones consume. Only `signal` is used, so one lost wake-up hangs it. The items
 * are filled outside the mutex, which passes them on because it has met a condition variable. */
static void carry_a_queue(void) {
    struct {
        pthread_mutex_t mutex;
        pthread_cond_t not_empty, not_full;
        struct item *slots[SLOTS];
        long head, tail, sum;
    } *queue = region("queue", sizeof *queue);
    struct item *items = region("items", ranks * ITEMS * sizeof *items);
    long sum = 0;
    for (long i = 0; i < ITEMS; i++) {
        struct item *item = &items[rank * ITEMS + i];
        if (rank % 2 == 0) *item = (struct item){i + 1, (i + 1) * (i + 1)};
        OK(pthread_mutex_lock(&queue->mutex));
        if (rank % 2 == 0) {
            while (queue->tail - queue->head == SLOTS) OK(pthread_cond_wait(&queue->not_full, &queue->mutex));
            queue->slots[queue->tail++ % SLOTS] = item;
            OK(pthread_cond_signal(&queue->not_empty));
            OK(pthread_mutex_unlock(&queue->mutex));
        } else {
            while (queue->tail == queue->head) OK(pthread_cond_wait(&queue->not_empty, &queue->mutex));
            item = queue->slots[queue->head++ % SLOTS];
            OK(pthread_mutex_unlock(&queue->mutex));
            OK(pthread_cond_signal(&queue->not_full));
            EQUAL(item->square, item->number * item->number);
            sum += item->number;
        }
    }
    OK(pthread_mutex_lock(&queue->mutex));
    queue->sum += sum;
    OK(pthread_mutex_unlock(&queue->mutex));
    BARRIER();
    EQUAL(queue->sum, ranks / 2 * ITEMS * (ITEMS + 1) / 2);
}

/* With no loop round the wait, as some programs have it: a spurious wake-up would show. */
static void make_a_barrier_by_hand(void) {
    struct { pthread_mutex_t mutex; pthread_cond_t full; int arrived; } *gate = region("gate", sizeof *gate);
    int *steps = region("steps", ranks * sizeof *steps);
    for (int step = 0; step < 100; step++) {
        if (step % 2) steps[rank] = step;
        else if (step) for (int other = 0; other < ranks; other++) EQUAL(steps[other], step - 1);
        OK(pthread_mutex_lock(&gate->mutex));
        if (++gate->arrived % ranks) OK(pthread_cond_wait(&gate->full, &gate->mutex));
        else OK(pthread_cond_broadcast(&gate->full));
        CHECK(gate->arrived >= (step + 1) * ranks);
        OK(pthread_mutex_unlock(&gate->mutex));
    }
}

static void time_out_by_either_clock(void) {
    struct { pthread_mutex_t mutex; pthread_cond_t conds[2]; int sections; } *all = region("all", sizeof *all);
    pthread_mutex_t private_mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_cond_t private_cond = PTHREAD_COND_INITIALIZER;
    struct timespec soon, invalid = {0, 1000000000};
    pthread_condattr_t attributes;
    OK(pthread_condattr_init(&attributes));
    OK(pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC));
    if (rank == 0) OK(pthread_cond_init(&all->conds[CLOCK_MONOTONIC], &attributes));
    /* A signal that finds no waiter is not kept. */
    OK(pthread_cond_signal(&all->conds[0]));
    BARRIER();
    EQUAL(pthread_cond_wait(&all->conds[0], &all->mutex), EPERM);
    OK(pthread_mutex_lock(&all->mutex));
    OK(pthread_mutex_lock(&private_mutex));
    EQUAL(pthread_cond_timedwait(&all->conds[0], &all->mutex, &invalid), EINVAL);
    for (clockid_t clock = CLOCK_REALTIME; clock <= CLOCK_MONOTONIC; clock++) {
        soon = from_now(clock, 20);
        EQUAL(pthread_cond_timedwait(&all->conds[clock], &all->mutex, &soon), ETIMEDOUT);
        CHECK(has_passed(clock, soon));
        all->sections++;
        soon = from_now(clock, 20);
        EQUAL(pthread_cond_clockwait(&all->conds[1 - clock], &all->mutex, clock, &soon), ETIMEDOUT);
        CHECK(has_passed(clock, soon));
    }
    soon = from_now(CLOCK_REALTIME, 5);
    EQUAL(pthread_cond_timedwait(&private_cond, &all->mutex, &soon), ETIMEDOUT);
    EQUAL(pthread_cond_timedwait(&all->conds[0], &private_mutex, &soon), ETIMEDOUT);
    OK(pthread_mutex_unlock(&all->mutex));
    BARRIER();
    EQUAL(all->sections, 2 * ranks);
    OK(pthread_cond_destroy(&all->conds[0]));
}

/* A turn goes round the ranks, while waits with short and with distant deadlines race with the broadcasts. */
static void wake_before_their_deadline(void) {
    struct { pthread_mutex_t mutex; pthread_cond_t moved; int turn; } *all = region("all", sizeof *all);
    OK(pthread_mutex_lock(&all->mutex));
    for (int lap = 0; lap < 40; lap++) {
        while (all->turn != lap * ranks + rank) {
            struct timespec until = from_now(CLOCK_REALTIME, lap % 2 ? 1 : 3600 * 1000);
            int error = pthread_cond_timedwait(&all->moved, &all->mutex, &until);
            CHECK(error == 0 || (lap % 2 && error == ETIMEDOUT));
        }
        all->turn++;
        OK(pthread_cond_broadcast(&all->moved));
    }
    OK(pthread_mutex_unlock(&all->mutex));
}

/* Two teams of different sizes go at their own pace. */
static void barriers_serve_some_ranks(void) {
    struct team { pthread_barrier_t barrier; int serials, steps[64]; } *teams = region("teams", 2 * sizeof *teams);
    struct team *team = &teams[rank >= 2];
    int members = rank < 2 ? 2 : ranks - 2, me = rank < 2 ? rank : rank - 2, last = rank < 2 ? 50 : 20;
    EQUAL(pthread_barrier_init(&team->barrier, NULL, 0), EINVAL);
    for (int life = 1; life <= 2; life++) {
        if (me == 0) OK(pthread_barrier_init(&team->barrier, NULL, members));
        BARRIER();
        for (int step = 1; step <= last; step++) {
            team->steps[me] = step;
            int result = pthread_barrier_wait(&team->barrier);
            if (result == PTHREAD_BARRIER_SERIAL_THREAD) team->serials++;
            else OK(result);
            for (int other = 0; other < members; other++) EQUAL(team->steps[other], step);
            pthread_barrier_wait(&team->barrier);
        }
        EQUAL(team->serials, life * last);
        if (me == 0) OK(pthread_barrier_destroy(&team->barrier));
    }
}

MAIN(CASE(carry_a_queue), CASE(make_a_barrier_by_hand), CASE(time_out_by_either_clock),
     CASE(wake_before_their_deadline), CASE(barriers_serve_some_ranks))
