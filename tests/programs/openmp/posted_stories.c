/* What a thread that posts its updates, and those round it, must still find. The argument names a story, which checks itself. */
#include "common.h"
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/time.h>

#define ATOMIC PRAGMA(omp atomic)
#define ME omp_get_thread_num()
#define TEAM omp_get_max_threads()

enum { PIXELS = 300000, LONGEST_WAIT = 64, WIDE_BYTES = LONGEST_WAIT << 20 };

static long counter, words[MOST_THREADS];

static long load(long *word) {
    long value;
    PRAGMA(omp atomic read) value = *word;
    return value;
}

/* A load that is neither atomic nor left out. */
static long peek(long *word) {
    __asm__ volatile("" ::: "memory");
    return *word;
}

static void own_words(void) {
#pragma omp parallel
    for (long i = 0, known = 0; i < 3000; i++) {
        ATOMIC words[ME] += i;
        known += i;
        if (i % 3 == 0) CHECK(peek(&words[ME]) == known);
        if (i % 700 == 0) words[ME] = known = i;
        if (i == 2999) CHECK(peek(&words[ME]) == known);
    }
}

/* The others wait at the barrier, at a pipe or in a loop with no call, and only the master's answer ends that. */
static void awaited(void) {
    static long flags[3][512], data[MOST_THREADS][1024], answer[512];
    int ends[2];
    CHECK(pipe(ends) == 0);
    for (int way = 0; way < 3; way++) {
#pragma omp parallel
        if (ME) {
            data[ME][0] = way + 1;
            ATOMIC flags[way][0]++;
            if (way == 1) CHECK(read(ends[0], &(char){0}, 1) == 1);
            if (way == 2) for (long spins = 0; !peek(answer); spins++) __asm__ volatile("" ::"r"(spins));
        } else {
            while (load(flags[way]) < TEAM - 1) usleep(2000);
            for (int other = 1; other < TEAM; other++) CHECK(data[other][0] == way + 1);
            if (way == 1) CHECK(write(ends[1], data, TEAM - 1) == TEAM - 1);
            if (way == 2) PRAGMA(omp atomic write) answer[0] = 1;
        }
    }
}

/* Writes all over so much memory that the thread's updates may wait for `LONGEST_WAIT` seconds. */
static void scatter(char *wide) {
    for (long at = ME; at < WIDE_BYTES; at += 128 << 10) wide[at] = 1;
    __asm__ volatile("" ::"r"(wide) : "memory");
}

/* The others wait for a straggler with their counts, at which nobody looks. */
static void unwatched(void) {
    char *wide = calloc(WIDE_BYTES, 1);
#pragma omp parallel
    if (ME == 1) {
        sleep(7);
    } else {
        scatter(wide);
#pragma omp critical
        counter++;
    }
    CHECK(counter == TEAM - 1);
}

static long peek_asleep(void) {
    usleep(20000);
    return peek(&counter);
}

static long load_all_asleep(void) {
    long sum = 0;
    usleep(20000);
    for (int thread = 0; thread < TEAM; thread++) sum += load(&words[thread]);
    return sum;
}

static long peek_in_section(void) {
    long seen;
#pragma omp critical
    seen = peek(&counter);
    return seen;
}

/* They wait for the master, who waits for their counts, and not by loading one word atomically. */
static void watch(long (*look)(void)) {
    char *wide = calloc(WIDE_BYTES, 1);
#pragma omp parallel
    if (ME) {
        scatter(wide);
        ATOMIC words[ME]++;
#pragma omp critical
        counter++;
    } else {
        double start = omp_get_wtime();
        sleep(1);
        while (look() < TEAM - 1) continue;
        CHECK(omp_get_wtime() - start < LONGEST_WAIT);
    }
}

static void watched_plainly(void) { watch(peek_asleep); }
static void watched_word_by_word(void) { watch(load_all_asleep); }
static void watched_in_sections(void) { watch(peek_in_section); }

static void freed(void) {
    long *kept[MOST_THREADS];
#pragma omp parallel
    {
        long *block = calloc(1000, sizeof *block);
        for (int i = 0; i < 1000; i++) ATOMIC block[i] += i;
        free(block);
        kept[ME] = calloc(1000, sizeof *block);
    }
    for (int thread = 0; thread < TEAM; thread++)
        for (int i = 0; i < 1000; i++) CHECK(kept[thread][i] == 0);
}

/* Sections that only add, beside some of the same name that take the sum away. */
static void mixed_sections(void) {
    long taken = 0;
#pragma omp parallel reduction(+ : taken)
    for (int i = 0; i < 30; i++) {
#pragma omp critical
        counter++;
        if (ME % 2 && i % 10 == 9) {
#pragma omp critical
            taken += counter, counter = 0;
        }
    }
    CHECK(taken + counter == 30 * TEAM);
}

static void *take_tickets(void *count) {
    for (int i = 0; i < 40; i++) atomic_fetch_add((_Atomic long *)&counter, 1);
    return NULL;
}

static void outsider(void) {
    pthread_t thread;
#pragma omp parallel
    ATOMIC counter++;
    CHECK(pthread_create(&thread, NULL, take_tickets, NULL) == 0);
    for (int i = 0; i < 20; i++) {
        long sum = 0, bits = 0;
#pragma omp parallel reduction(+ : sum) reduction(| : bits)
        {
            ATOMIC counter++;
            sum += i, bits = 1 << ME;
        }
        CHECK(sum == i * TEAM && bits == (1 << TEAM) - 1);
    }
    CHECK(pthread_join(thread, NULL) == 0 && counter == 21 * TEAM + 40);
}

static void nested(void) {
    omp_set_max_active_levels(2);
    long total = 0;
#pragma omp parallel num_threads(3) reduction(+ : total)
    for (int i = 0; i < 5; i++) {
        long sum = 0;
#pragma omp parallel num_threads(2) reduction(+ : sum)
        {
            ATOMIC counter++;
            sum += 1 + i;
        }
        total += sum;
    }
    CHECK(total == 3 * 2 * 15 && counter == 3 * 5 * 2);
}

static void count_signal(int signal) {
    atomic_fetch_add_explicit((_Atomic long *)&counter, 1, memory_order_relaxed);
    atomic_fetch_add_explicit((_Atomic long *)words, 1, memory_order_relaxed);
}

static void handlers(void) {
    long adds = 0;
    signal(SIGALRM, count_signal);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL);
    while (load(words) < 20) {
#pragma omp parallel reduction(+ : adds)
        for (int i = 0; i < 100000; i++, adds++) ATOMIC counter++;
    }
    setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL), signal(SIGALRM, SIG_IGN);
    CHECK(load(&counter) == adds + load(words));
}

static _Alignas(4096) struct { atomic_long ticks; long image[500]; } page;
static __thread long handled, missed;

static void count_and_look(int signal) {
    atomic_fetch_add_explicit(&page.ticks, 1, memory_order_relaxed);
    missed += atomic_load(&page.ticks) < ++handled;
}

/* A handler's update is no part of the section that it interrupts. */
static void handlers_in_sections(void) {
    long sections = 0;
    signal(SIGALRM, count_and_look);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL);
    while (atomic_load(&page.ticks) < 50) {
#pragma omp parallel reduction(+ : sections)
        for (int turn = 0; turn < 1000; turn++, sections++)
#pragma omp critical
            for (int i = 0; i < 500; i++) page.image[i] += i;
    }
    setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL), signal(SIGALRM, SIG_IGN);
    CHECK(!missed && page.image[1] == sections);
}

/* One round of stacking in three ways, within a region and at its end. */
static void stack(float *image, int round) {
#pragma omp parallel
    {
#pragma omp for reduction(+ : image[ : PIXELS])
        for (int shot = 0; shot < TEAM; shot++)
            for (int i = 0; i < PIXELS; i++) image[i] += i % 3;
        CHECK(image[3 * ME + 2] == (round * 4 + 2) * TEAM + round * 6 * TEAM);
#pragma omp barrier
        for (int pass = 0; pass < 3; pass++)
            for (int i = 0; i < PIXELS; i++) ATOMIC image[pass == 1 ? i * 7L % PIXELS : i] += (pass == 1 ? i * 7L % PIXELS : i) % 3;
        ATOMIC words[ME]++;
        CHECK(peek(&words[ME]) == round + 1);
#pragma omp critical
        counter++;
    }
#pragma omp parallel reduction(+ : image[ : PIXELS])
    for (int i = 0; i < PIXELS; i++) image[i] += i % 3;
    for (int i = 0; i < PIXELS; i++) CHECK(image[i] == (round + 1) * 5 * TEAM * (i % 3));
    CHECK(counter == (round + 1) * TEAM);
}

static void image(void) {
    float *image = calloc(PIXELS, sizeof *image);
    for (int round = 0; round < 3; round++) stack(image, round);
}

static void image_until_told(void) {
    float *image = calloc(PIXELS, sizeof *image);
    for (int round = 0, is_last = 0; !is_last; round++) {
        is_last = access("enough", F_OK) == 0;
        stack(image, round);
        if (round == 0) fputs("it has begun\n", stderr);
    }
}

int main(int count, char **arguments) {
#define STORY(name) if (!strcmp(arguments[1], #name)) name(), puts("right")
    STORY(own_words); STORY(awaited); STORY(freed); STORY(mixed_sections); STORY(outsider); STORY(nested); STORY(handlers);
    STORY(handlers_in_sections); STORY(image); STORY(image_until_told); STORY(unwatched); STORY(watched_plainly);
    STORY(watched_word_by_word); STORY(watched_in_sections);
}

#ifdef FLUSHES
#include <pmmintrin.h>

__attribute__((constructor)) static void flush_denormals(void) {
    _MM_SET_DENORMALS_ZERO_MODE(_MM_DENORMALS_ZERO_ON);
    _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
}
#endif
