/* C11's atomics, used in the ways that programs use them. The argument names one. */
#include "../common.h"
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <sys/wait.h>

enum { ROUNDS = 50, PLAIN_ROUNDS = 400 };

/* Neighbours of every width, of which the first few share a lock. */
static struct {
    _Alignas(16) atomic_uchar byte;
    atomic_ushort half;
    atomic_uint word;
    atomic_ulong bits;
    _Atomic double sum;
    atomic_int tickets;
} counters;
static int drawn[TEAM * ROUNDS];

static void *count(void *argument) {
    for (int round = 0; round < ROUNDS; round++) {
        counters.byte++;
        counters.half += 300;
        counters.word -= 7;
        counters.bits ^= 1ul << (round + (long)argument);
        counters.sum += 0.5;
        drawn[atomic_fetch_add_explicit(&counters.tickets, 1, memory_order_relaxed)]++;
    }
    return NULL;
}

static void counting(void) {
    team(count);
    for (int ticket = 0; ticket < TEAM * ROUNDS; ticket++) CHECK(drawn[ticket] == 1);
    printf("%d %d %u %lx %g\n", counters.byte, counters.half, counters.word, counters.bits, counters.sum);
}

/* A lock-free list. Its items are filled by plain stores, and taken while others still push. */
struct item {
    struct item *next;
    long value;
};
static struct item *_Atomic head;
static atomic_long taken;

static void take_all(void) {
    for (struct item *item = atomic_exchange(&head, NULL), *next; item; item = next) {
        next = item->next;
        taken += item->value;
        free(item);
    }
}

static void *push(void *argument) {
    for (int round = 0; round < ROUNDS; round++) {
        struct item *item = malloc(sizeof *item), *next = head;
        item->value = 1000 * (long)argument + round;
        do item->next = next;
        while (!atomic_compare_exchange_weak(&head, &next, item));
        if (round % 8 == 0) take_all();
    }
    return NULL;
}

static void list(void) {
    team(push);
    take_all();
    printf("%ld\n", taken);
}

/* A lock made by hand, around plain data on another page. */
static atomic_bool is_held;
static _Alignas(4096) long guarded;

static void *exclude(void *unused) {
    for (int round = 0; round < ROUNDS; round++) {
        while (atomic_exchange(&is_held, true)) sched_yield();
        guarded++;
        is_held = false;
    }
    return unused;
}

static void spin_lock(void) {
    team(exclude);
    printf("%ld\n", guarded);
}

/* The same, given back by a plain store, around data with several homes. */
static atomic_flag flag;
static long *scattered[8];

static void *exclude_plainly(void *unused) {
    for (int round = 0; round < PLAIN_ROUNDS; round++) {
        while (atomic_flag_test_and_set_explicit(&flag, memory_order_acquire)) continue;
        for (int i = 0; i < 8; i++) ++*scattered[i];
        atomic_flag_clear_explicit(&flag, memory_order_release);
    }
    return unused;
}

static void plain_unlock(void) {
    for (int i = 0; i < 8; i++) scattered[i] = calloc(1, 4 << 20);
    team(exclude_plainly);
    for (int i = 0; i < 8; i++) printf("%ld\n", *scattered[i]);
}

/* Two threads each store, fence, and load what the other stores. They cannot both miss it. */
static struct {
    _Alignas(4096) atomic_int flag;
} sides[2];
static int saw[2][2 * ROUNDS];
static pthread_barrier_t both;

static void *store_and_load(void *argument) {
    long side = (long)argument;
    for (int round = 0; round < 2 * ROUNDS; round++) {
        pthread_barrier_wait(&both);
        if (round % 2) {
            atomic_store_explicit(&sides[side].flag, round + 1, memory_order_relaxed);
            atomic_thread_fence(memory_order_seq_cst);
        } else {
            sides[side].flag = round + 1;
        }
        saw[side][round] = sides[!side].flag == round + 1;
    }
    return NULL;
}

static void fences(void) {
    pthread_barrier_init(&both, NULL, 2);
    pthread_t first = start(store_and_load, (void *)0), second = start(store_and_load, (void *)1);
    finish(first), finish(second);
    for (int round = 0; round < 2 * ROUNDS; round++) CHECK(saw[0][round] || saw[1][round]);
}

/* One counter, changed both within a mutex's sections and outside them. */
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static void *mix(void *unused) {
    for (int round = 0; round < ROUNDS; round++) {
        pthread_mutex_lock(&mutex);
        guarded++;
        taken++;
        guarded++;
        pthread_mutex_unlock(&mutex);
        taken++;
    }
    return unused;
}

static void sections(void) {
    team(mix);
    printf("%ld %ld\n", guarded, taken);
}

/* An atomic within a section passes on what was written before the section, to a thread that takes no mutex. */
static void *read_early(void *unused) {
    CHECK(guarded == 0);
    taken = 1;
    while (atomic_fetch_add(&taken, 0) != 2) continue;
    printf("%ld\n", guarded);
    taken = 3;
    return unused;
}

static void from_a_section(void) {
    pthread_t reader = start(read_early, NULL);
    while (atomic_fetch_add(&taken, 0) != 1) continue;
    guarded = 42;
    pthread_mutex_lock(&mutex);
    taken = 2;
    while (atomic_fetch_add(&taken, 0) != 3) continue;
    pthread_mutex_unlock(&mutex);
    finish(reader);
}

/* A handler changes the very word that its thread is changing. */
static __thread volatile sig_atomic_t ticks;

static void tick(int signal) { ticks++, taken++; }

static void *be_interrupted(void *unused) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1, ._sigev_un._tid = gettid()};
    timer_t timer;
    CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
    for (int round = 0; round < ROUNDS; round++) {
        timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1 + 10000 * round}, NULL);
        taken++;
        while (ticks <= round) usleep(100);
    }
    return unused;
}

static void handlers(void) {
    signal(SIGUSR1, tick);
    team(be_interrupted);
    printf("%ld\n", taken);
}

/* Too large for any instruction, so libatomic serves it. */
struct triple {
    long one, two, three;
};
static _Atomic struct triple triple;

static void *step_triple(void *unused) {
    for (int round = 0; round < ROUNDS / 5; round++) {
        struct triple old = triple, new;
        do new = (struct triple){old.one + 1, old.two + 2, old.three + 3};
        while (!atomic_compare_exchange_weak(&triple, &old, new));
    }
    return unused;
}

static void large(void) {
    triple = (struct triple){3, 2, 1};
    team(step_triple);
    struct triple last = atomic_exchange(&triple, (struct triple){0});
    printf("%ld %ld %ld\n", last.one, last.two, last.three);
}

/* One site meets a word on the stack while that is private, and again once it is shared. */
__attribute__((noinline)) static void *add_often(void *word) {
    for (int round = 0; round < ROUNDS; round++) atomic_fetch_add((atomic_int *)word, 1);
    return NULL;
}

static void *lend_stack(void *unused) {
    atomic_int word = 0;
    add_often(&word);
    pthread_t child = start(add_often, &word);
    add_often(&word);
    finish(child);
    printf("%d\n", word);
    return unused;
}

static void lent_stack(void) { team(lend_stack); }

/* A compare-and-swap fails, and is not tried again: its thread polls, sleeps or ends instead. */
static atomic_int arrived;

static void *fail_once(void *argument) {
    arrived++;
    CHECK(!atomic_compare_exchange_strong(&arrived, &(int){-1}, 0));
    if ((long)argument % 3 == 0) while (arrived != TEAM) continue;
    if ((long)argument % 3 == 1) while (arrived != TEAM) usleep(1000);
    return NULL;
}

static void no_retry(void) { team(fail_once); }

/* A stream's buffer fills while a lock is kept, and is written once. */
static void *print_much(void *unused) {
    for (int round = 0; round < 5; round++) {
        while (atomic_exchange(&is_held, true)) continue;
        for (int line = 0; line < 2000; line++) printf("%ld\n", guarded++);
        is_held = false;
    }
    return unused;
}

static void printing(void) { team(print_much); }

/* Between fork and exec, a child changes only its own copy. */
static void *run_child(void *unused) {
    int status;
    if (fork() == 0) {
        taken++;
        execlp("true", "true", NULL);
    }
    CHECK(wait(&status) > 0 && status == 0 && taken == 0);
    return unused;
}

static void child(void) { finish(start(run_child, NULL)); }

int main(int count, char **arguments) {
    struct {
        char *name;
        void (*run)(void);
    } uses[] = {
        {"counting", counting},
        {"list", list},
        {"spin-lock", spin_lock},
        {"plain-unlock", plain_unlock},
        {"fences", fences},
        {"sections", sections},
        {"from-a-section", from_a_section},
        {"handlers", handlers},
        {"large", large},
        {"lent-stack", lent_stack},
        {"no-retry", no_retry},
        {"printing", printing},
        {"child", child},
    };
    for (size_t i = 0; i < sizeof uses / sizeof *uses; i++)
        if (strcmp(arguments[1], uses[i].name) == 0) return uses[i].run(), 0;
    return 2;
}
