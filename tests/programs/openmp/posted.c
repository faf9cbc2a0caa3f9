/* Relaxed updates whose results are unused. The first argument names a function, which is run as often as the second says.
 * All sums are exact, so the output is that of a native run. */
#include <math.h>
#include <omp.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define PRAGMA(...) _Pragma(#__VA_ARGS__)
#define ALONE __attribute__((noinline)) static
enum { CELLS = 150000 };

static void *pages(size_t bytes) { return memset(aligned_alloc(4096, (bytes + 4095) / 4096 * 4096), 0, bytes); }

#define REDUCTION(name, type, operator, first, step) \
    ALONE void name(int pass) { \
        type x = first; \
        PRAGMA(omp parallel for reduction(operator : x)) \
        for (int i = pass; i < pass + 40; i++) step; \
        printf(#name " %.17Lg\n", (long double)x); \
    }
REDUCTION(sum_double, double, +, 0.5, x += i * 0.25)
REDUCTION(sum_float, float, +, -3, x += i)
REDUCTION(sum_long, long, +, 1L << 40, x -= i)
REDUCTION(sum_int, int, +, 7, x += i)
REDUCTION(product, double, *, 3, x *= i % 3 ? 2 : -0.5)
REDUCTION(max_float, float, max, -99, x = x > -i ? x : -i)
REDUCTION(min_double, double, min, 1e9, x = x < i % 17 + 2 ? x : i % 17 + 2)
REDUCTION(max_int, int, max, -1000, x = x > 20 - i * i ? x : 20 - i * i)
REDUCTION(min_long, long, min, 5, x = x < 9 - i ? x : 9 - i)
REDUCTION(max_unsigned, uint32_t, max, 5, x = x > i * 0x9e3779b9u ? x : i * 0x9e3779b9u)
REDUCTION(min_size, size_t, min, -2, x = x < i * 0x9e3779b97f4a7c15u + 1 ? x : i * 0x9e3779b97f4a7c15u + 1)
REDUCTION(bits_and, unsigned, &, ~0u, x &= ~(1u << i % 23))
REDUCTION(bits_or, long, |, 1L << 62, x |= 1L << i % 53)
REDUCTION(bits_xor, int, ^, 5, x ^= i * i)

ALONE void several(int pass) {
    double a = 1, b = 2, c = 3, d = 4, top = -1;
    float s = 1, t = 2, low = 50, scale = 1;
    int count = 3, most = -99, bits = 0;
    unsigned least = -1;
    long wide = 1L << 40;
#pragma omp parallel for reduction(+ : a, b, c, d)
    for (int i = pass; i < 40; i++) a += i, b += i * i, c -= i, d += 0.5;
#pragma omp parallel for reduction(+ : s, t, count, wide) reduction(min : low) reduction(max : most, top)
    for (int i = pass; i < 40; i++) {
        s += i, t -= 2 * i, count += i % 3, wide += i, low = low < 45 - i ? low : 45 - i;
        most = most > i % 7 - 20 ? most : i % 7 - 20, top = top > i ? top : i;
    }
#pragma omp parallel
    {
#pragma omp for reduction(* : scale) reduction(^ : bits) reduction(min : least)
        for (unsigned i = pass; i < 40; i++) scale *= 2, bits ^= i * i, least = least < ~i << 9 ? least : ~i << 9;
        if (omp_get_thread_num() == 1) printf("%g %d %u\n", scale, bits, least);
    }
    printf("%g %g %g %g %g %g %g %g %d %d %ld\n", a, b, c, d, top, s, t, low, count, most, wide);
}

static double total;
ALONE void within_a_region(int pass) {
#pragma omp parallel
    for (int step = 0; step < 3; step++) {
#pragma omp for reduction(+ : total)
        for (int i = 0; i < 30; i++) total += i + pass;
        double seen = total;
#pragma omp barrier
        if (omp_get_thread_num() == omp_get_num_threads() - 1) printf("total %g\n", seen);
    }
}

ALONE void scalars(int pass) {
    sum_double(pass), sum_float(pass), sum_long(pass), sum_int(pass), product(pass);
    max_float(pass), min_double(pass), max_int(pass), min_long(pass), max_unsigned(pass), min_size(pass);
    bits_and(pass), bits_or(pass), bits_xor(pass), within_a_region(pass), several(pass);
}

/* Each thread adds to all of an image, and to counts at random, in a region of its own or before a barrier. */
ALONE void stacking(int pass) {
    float *image = pages(CELLS * sizeof *image);
    long *counts = pages(CELLS * sizeof *counts), digest = 0;
#pragma omp parallel
    {
#pragma omp for nowait
        for (int shot = 0; shot < 12; shot++)
            for (unsigned i = 0; i < CELLS; i++) {
#pragma omp atomic
                image[i] += (i + shot) % 7;
#pragma omp atomic
                counts[(i * 2654435761u + shot) % CELLS] -= shot;
            }
        if (pass % 2) {
#pragma omp barrier
            if (omp_get_thread_num() == 1) printf("%g %ld\n", image[5], counts[CELLS - 1]);
        }
    }
    for (long i = 0; i < CELLS; i++) digest += (i % 1009) * ((long)image[i] + counts[i]);
    printf("%ld\n", digest);
    free(image), free(counts);
}

ALONE void add(double *to, double value) {
#pragma omp atomic
    *to += value;
}

ALONE double read_atomically(double *from) {
    double value;
#pragma omp atomic read
    value = *from;
    return value;
}

#define EXPECT(condition) ((condition) ? (void)0 : (fprintf(stderr, "line %d: %s\n", __LINE__, #condition), exit(1)))

/* A thread that alone updates a word may use it in any other way. */
ALONE void own(int pass) {
#pragma omp parallel
    {
        double *block = pages(8 * 4096), *x = block, local = 0, copy;
        add(x, 1), EXPECT(*x == 1);
        x += 512, add(x, 2), *x = 5, add(x, 1), EXPECT(*x == 6);
        x += 512, add(x, 3), EXPECT(read_atomically(x) == 3);
        x += 512, add(x, 4), memcpy(&copy, x, sizeof copy), EXPECT(copy == 4);
        int ends[2];
        EXPECT(pipe(ends) == 0);
        x += 512, add(x, 5), EXPECT(write(ends[1], x, 8) == 8 && read(ends[0], &copy, 8) == 8 && copy == 5);
        close(ends[0]), close(ends[1]);
        add(&local, 6), EXPECT(local == 6);
        int *word = (int *)(x + 512);
        __atomic_fetch_add(word, 5, __ATOMIC_RELAXED), __atomic_fetch_xor(word, 3, __ATOMIC_RELAXED);
        __atomic_fetch_add(word, 1, __ATOMIC_RELAXED), EXPECT(__atomic_fetch_add(word, 0, __ATOMIC_RELAXED) == 7);
        free(block);
        for (size_t bytes = 8; bytes < 1 << 26; bytes *= 64) {
            x = calloc(1, bytes), add(x, 7), free(x);
            x = calloc(1, bytes), add(x, 8), x = realloc(x, 2 * bytes);
#pragma omp barrier
            EXPECT(*x == 8), free(x);
        }
    }
    printf("%d\n", pass);
}

/* What is posted before a release is seen after the acquire. */
ALONE void handing_over(int pass) {
    double *sum = pages(8), *count = pages(8), *flag = pages(8), *data = pages(8);
    int entered = 0;
#pragma omp parallel
    {
        add(sum, 1);
#pragma omp critical
        EXPECT(++entered <= read_atomically(sum));
#pragma omp barrier
        if (omp_get_thread_num() == omp_get_num_threads() - 1) {
            add(count, 1), *data = pass + 1;
#pragma omp flush release
            add(flag, 1);
        } else {
            while (read_atomically(flag) == 0) {}
#pragma omp flush acquire
            EXPECT(*count == 1 && *data == pass + 1);
        }
    }
    printf("%g\n", *sum);
}

static void *await_all(void *done) {
    while (read_atomically(done) < 1000) usleep(1000);
    return NULL;
}

/* One thread waits for updates of others, which are at a barrier, or asleep, or computing. */
ALONE void polling(int pass) {
    double *done = pages(8);
    volatile double spent = 0;
#pragma omp parallel
    {
        int others = omp_get_num_threads() - 1;
        if (omp_get_thread_num() == pass % others) {
            while (read_atomically(done) < others) pass % 2 ? usleep(1000) : 0;
            add(done, 100);
        } else {
            add(done, 1);
        }
    }
    printf("%g\n", *done), *done = 0;
#pragma omp parallel
    {
        add(done, 1);
        while (read_atomically(done) < omp_get_num_threads()) {}
    }
    printf("%g %g\n", *done, spent), *done = 0;
    if (pass < 2) return;
#pragma omp parallel
    if (omp_get_thread_num() == 1) {
        pthread_t outsider;
        usleep(100000), pthread_create(&outsider, NULL, await_all, done), pthread_join(outsider, NULL);
    } else {
        add(done, omp_get_thread_num() == omp_get_num_threads() - 1 ? 1000 : 0.5);
    }
    printf("%g\n", *done);
}

/* The ends of these bodies are no barriers of the team's. */
ALONE void beneath(int pass) {
    long *sums = pages(64 * 4096);
#pragma omp parallel
    {
        long *own = sums + 512 * omp_get_thread_num(), inner = 0;
#pragma omp task
        {
#pragma omp atomic
            *own += 3;
        }
#pragma omp taskwait
        EXPECT(*own == 3);
#pragma omp parallel for reduction(+ : inner)
        for (int i = 0; i < 10; i++) inner += i + pass;
        EXPECT(inner == 45 + 10 * pass);
    }
    printf("%ld\n", sums[512]);
}

/* Sections that only count. From the second pass on, a thread that finds the count complete may read what all have added before it. */
ALONE void progress(int pass) {
    static long done;
    double *sums = pages(16 * 4096), all = 0;
    done = 0;
#pragma omp parallel
    {
        int threads = omp_get_num_threads(), me = omp_get_thread_num();
        for (int shot = 0; shot < 10; shot++) {
            for (int i = 0; i < 8192; i += 1024) add(sums + i, 1);
#pragma omp critical
            done++;
        }
        for (long seen = 0; pass > 0 && me == 1 && seen < 10 * threads; usleep(1000)) {
#pragma omp critical
            EXPECT((seen = done) < 10 * threads || sums[4096] == seen);
        }
        for (double until = omp_get_wtime() + 0.3; pass > 0 && me == 2 && omp_get_wtime() < until;) {}
    }
    for (int i = 0; i < 8192; i++) all += sums[i];
    printf("%ld %g\n", done, all);
}

static long *interrupted;
static volatile sig_atomic_t handled;

static void add_and_look(int signal) {
    __atomic_fetch_add(interrupted, signal == SIGALRM, __ATOMIC_RELAXED);
    if (++handled % 8 == 0) EXPECT(__atomic_load_n(interrupted, __ATOMIC_RELAXED) >= handled);
}

static void handle_in_main(void) {
    sigset_t alarm;
    sigemptyset(&alarm), sigaddset(&alarm, SIGALRM), signal(SIGALRM, add_and_look);
#pragma omp parallel
    if (omp_get_thread_num() > 0) pthread_sigmask(SIG_BLOCK, &alarm, NULL);
}

/* Sums of each type, while a handler adds to one of them. */
ALONE void interruptions(int pass) {
    struct { long wide; double real; float single; int narrow; } *sums = pages(8);
    interrupted = &sums->wide, handled = 0, handle_in_main();
#pragma omp parallel
    {
        if (omp_get_thread_num() == 0) ualarm(3000, 3000);
        for (int i = 0; i < 300000; i++) {
#pragma omp atomic
            sums->wide += 3;
#pragma omp atomic
            sums->real += i + pass;
#pragma omp atomic
            sums->single -= i % 2;
#pragma omp atomic
            sums->narrow += i;
        }
        if (omp_get_thread_num() == 0) ualarm(0, 0), signal(SIGALRM, SIG_IGN);
    }
    printf("%ld %.0f %.0f %d\n", sums->wide - handled, sums->real, sums->single, sums->narrow);
}

/* The same handler, while the team merges a large array that has its word. */
ALONE void interrupted_merges(int pass) {
    enum { WORDS = 1 << 18, REGIONS = 10 };
    long *sums = pages(WORDS * sizeof *sums);
    interrupted = sums + (pass * 40000 + 20000) % WORDS, handled = 0, handle_in_main(), ualarm(5000, 5000);
    for (int region = 0; region < REGIONS; region++) {
#pragma omp parallel
        for (int i = 0; omp_get_thread_num() > 0 && i < WORDS; i += 16) {
#pragma omp atomic
            sums[i] += 1;
        }
    }
    signal(SIGALRM, SIG_IGN), ualarm(0, 0);
    printf("%ld\n", *interrupted - handled);
}

/* Each shot adds to all of an image. The first pass takes a lock after each. In the second a thread waits for the others' last cell, and in
 * the third it keeps loading a flag that lies between the image and `shots`. */
ALONE void unfinished(int pass) {
    static double stop;
    double *image = pages(CELLS * sizeof *image), *flag = pages(8 << 20), shots = 0, digest = 0;
    int logged = 0;
#pragma omp parallel
    {
        int is_idle = pass % 3 > 0 && omp_get_thread_num() == 1, others = omp_get_num_threads() - 1;
        for (int shot = 0; shot < 2 && !is_idle; shot++) {
            for (int i = 0; i < CELLS; i++) add(image + i, 1 + (CELLS - 1 - i) % 5);
            add(&shots, 1);
            if (pass % 3 == 0) {
#pragma omp critical
                EXPECT(++logged <= read_atomically(image + CELLS - 1));
            }
        }
        while (is_idle && pass % 3 == 1 && read_atomically(image + CELLS - 1) < 2 * others) usleep(1000);
        for (int i = 0; is_idle && pass % 3 == 2 && i < 300; i++)
            EXPECT(read_atomically(flag) + read_atomically(&stop) == 0), usleep(1000);
    }
    for (int i = 0; i < CELLS; i++) digest += (i % 1009) * image[i];
    printf("%g %.0f\n", shots, digest);
}

ALONE void empty(int pass) {
#pragma omp parallel
    EXPECT(omp_get_thread_num() >= 0 && pass >= 0);
}

int main(int argc, char **argv) {
#define NAMED(name) {#name, name}
    struct {
        const char *name;
        void (*run)(int);
    } all[] = {NAMED(scalars), NAMED(stacking), NAMED(own),        NAMED(handing_over), NAMED(polling),
               NAMED(beneath), NAMED(empty),    NAMED(several), NAMED(interruptions), NAMED(progress), NAMED(interrupted_merges),
               NAMED(unfinished)};
    EXPECT(argc == 3);
    for (size_t at = 0; at < sizeof all / sizeof *all; at++)
        if (!strcmp(all[at].name, argv[1])) {
            for (int pass = 0; pass < atoi(argv[2]); pass++) all[at].run(pass);
            return 0;
        }
    return 2;
}
