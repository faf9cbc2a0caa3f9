/* Rank 0 hands a write over from within its section, and waits there for rank 1, which uses the rest of that page. */
#include "check.h"
#include <immintrin.h>
#include <semaphore.h>

struct scrap {
    struct scrap *self;
    long (*function)(long);
    long numbers[16];
    double real;
    long double wide;
    unsigned char bytes[128];
};

static struct {
    pthread_mutex_t mutex;
    pthread_rwlock_t lock;
    sem_t asked, answered;
    char name[16];
    volatile long items;
    long calls;
    struct scrap scrap;
} *shared;

static void *use_region(void *unused) {
    OK(pthread_mutex_lock(&shared->mutex));
    OK(pthread_mutex_unlock(&shared->mutex));
    return unused;
}

static long twice(long number) { return 2 * number; }

__attribute__((target("avx512bw,avx512vl"))) static void store_under_mask(unsigned char *bytes) {
    _mm256_mask_storeu_epi8(bytes, 0x0F0F00F1, _mm256_maskz_loadu_epi8(0xFFFF00FF, bytes + 64));
}

/* Instructions of many forms, whose results are the same wherever `it` lies. */
__attribute__((noinline)) static long exercise(struct scrap *it) {
    long result = 0, count = 24;
    void *from = it->numbers, *to = it->bytes;
    for (int i = 0; i < 16; i++) ((volatile long *)it->numbers)[i] = 0x0101010101010101 * i + 7;
    it->function = twice;
    __asm__ volatile("mov %1, (%1); cmp %1, (%1); sete %b0; movq $0, (%1)" : "+a"(result) : "r"(it) : "memory", "cc");
    __asm__ volatile("add 8(%1), %%ah; adcq $5, 16(%1); push 24(%1); pop %%rdx; xor %%rdx, %0; mulq 32(%1); rolw $3, 40(%1)"
                     : "+a"(result) : "D"(it->numbers) : "rdx", "memory", "cc");
    __asm__ volatile("rep movsb" : "+S"(from), "+D"(to), "+c"(count)::"memory");
    __asm__ volatile("mov $5, %%ecx; rep stosq" : "+D"(to) : "a"(result) : "rcx", "memory");
    _mm_storeu_si128((void *)(it->bytes + 64), _mm_add_epi8(_mm_loadu_si128((void *)it->bytes), _mm_set1_epi8(3)));
    *(volatile double *)&it->real = 1.5, *(volatile long double *)&it->wide = *(volatile double *)&it->real / 7;
    __asm__ volatile("" ::: "memory");
    if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl")) store_under_mask(it->bytes);
    return it->function(result) + (long)(it->wide * 1e9L);
}

static void use_neighbours(void) {
    static struct scrap private;
    char *volatile name = shared->name;
    EQUAL(__atomic_fetch_add(&shared->calls, 1, __ATOMIC_SEQ_CST), 1);
    OK(pthread_rwlock_wrlock(&shared->lock));
    OK(pthread_rwlock_unlock(&shared->lock));
    EQUAL(strstr(name, "ha") - name, 3);
    EQUAL(exercise(&shared->scrap), exercise(&private));
}

static void threads_wait_only_for_the_bytes_that_they_use(void) {
    static struct scrap private;
    pthread_t second;
    shared = region("shared", sizeof *shared);
    if (rank == 0) strcpy(shared->name, "alpha");
    OK(pthread_create(&second, NULL, use_region, NULL));
    OK(pthread_join(second, NULL));
    BARRIER();
    if (rank == 0) {
        OK(pthread_mutex_lock(&shared->mutex));
        shared->items++;
        __atomic_fetch_add(&shared->calls, 1, __ATOMIC_SEQ_CST);
        OK(sem_post(&shared->asked));
        OK(sem_wait(&shared->answered));
        OK(pthread_mutex_unlock(&shared->mutex));
    } else {
        OK(sem_wait(&shared->asked));
        use_neighbours();
        OK(sem_post(&shared->answered));
        EQUAL(shared->items, 1);
    }
    BARRIER();
    exercise(&private);
    OK(memcmp(shared->scrap.numbers, private.numbers, sizeof private.numbers));
    OK(memcmp(shared->scrap.bytes, private.bytes, sizeof private.bytes));
    EQUAL(shared->calls, 2);
}

enum { ROUNDS = 60 };

static struct {
    pthread_mutex_t mutex;
    struct { long value; char apart[PAGE]; } stored, own, other;
} *words;
static volatile int is_over;

static void *read_stored(void *unused) {
    while (!is_over) __atomic_load_n(&words->stored.value, __ATOMIC_RELAXED), usleep(50);
    return unused;
}

/* Each of rank 0's sections holds a word back at its first atomic, and makes another before it unlocks. */
static void use_meanwhile(long *changed) {
    for (int round = 1; round <= ROUNDS; round++) {
        if (rank != 0) {
            for (int i = 0; i < 3; i++) __atomic_fetch_add(changed, changed != &words->stored.value, __ATOMIC_SEQ_CST);
            continue;
        }
        OK(pthread_mutex_lock(&words->mutex));
        __atomic_store_n(&words->stored.value, round, __ATOMIC_RELAXED);
        for (int i = 0; i < 2; i++) __atomic_fetch_add(&words->own.value, 1, __ATOMIC_SEQ_CST);
        OK(pthread_mutex_unlock(&words->mutex));
    }
}

static void an_atomic_that_waits_for_its_word_stops_no_other(void) {
    words = region("words", sizeof *words);
    BARRIER();
    use_meanwhile(&words->stored.value);
    BARRIER();
    EQUAL(words->own.value, 2 * ROUNDS);
}

static void nor_does_a_thread_that_waits_beside_an_atomic(void) {
    pthread_t reader;
    words = region("words", sizeof *words);
    BARRIER();
    if (rank != 0) OK(pthread_create(&reader, NULL, read_stored, NULL));
    use_meanwhile(&words->other.value);
    is_over = 1;
    if (rank != 0) OK(pthread_join(reader, NULL));
    BARRIER();
    EQUAL(words->other.value, 3 * ROUNDS * (ranks - 1));
}

static void *idle(void *unused) {
    for (;;) pause();
    return unused;
}

/* Rank 1's inner section is stepped, and is amid that when it hears of rank 0's word. Rank 0 then needs its outer mutex. */
static void news_of_a_neighbour_stops_no_step(void) {
    struct {
        pthread_mutex_t a, b, c;
        volatile long of_a, of_b, of_c;
        _Alignas(PAGE) long count;
    } *it = region("nested", sizeof *it);
    long stores = 0;
    pthread_t second;
    OK(pthread_create(&second, NULL, idle, NULL));
    for (int round = 0; round < ROUNDS; round++) {
        BARRIER();
        if (rank != 0) OK(pthread_mutex_lock(&it->b));
        BARRIER();
        if (rank == 0) {
            OK(pthread_mutex_lock(&it->a));
            it->of_a++;
            __atomic_fetch_add(&it->count, 1, __ATOMIC_SEQ_CST);
            OK(pthread_mutex_lock(&it->b));
            OK(pthread_mutex_unlock(&it->b));
            OK(pthread_mutex_unlock(&it->a));
        } else {
            it->of_b++;
            OK(pthread_mutex_lock(&it->c));
            do it->of_c = ++stores;
            while (__atomic_load_n(&it->count, __ATOMIC_SEQ_CST) == round);
            OK(pthread_mutex_unlock(&it->c));
            OK(pthread_mutex_unlock(&it->b));
        }
    }
    BARRIER();
    EQUAL(it->of_a, ROUNDS);
    EQUAL(it->of_b, ROUNDS);
    if (rank != 0) EQUAL(it->of_c, stores);
}

MAIN(CASE(threads_wait_only_for_the_bytes_that_they_use), CASE(an_atomic_that_waits_for_its_word_stops_no_other),
     CASE(nor_does_a_thread_that_waits_beside_an_atomic), CASE(news_of_a_neighbour_stops_no_step))
