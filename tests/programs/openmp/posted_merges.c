/* Reductions of an array that is merged in several rounds. The argument names a story, which checks itself. It needs stacks of 80 MB. */
#include "common.h"
#include <signal.h>
#include <sys/time.h>

#define ME omp_get_thread_num()
#define TEAM omp_get_max_threads()

enum { MB = 1 << 20, BYTES = 64 * MB, POINTS = BYTES / sizeof(int), SOME = POINTS / 3 + 5 };

static void add(int *to, long points) {
    for (long i = 0; i < points; i++) to[i] += 1 + i % 1021;
}

/* The first so many points have been added to so many times, and no others. It clears them. */
static void check(int *image, long points, int times) {
    for (long i = 0; i < points + 1024; i++) CHECK(image[i] == (i < points ? times * (1 + i % 1021) : 0));
    memset(image, 0, points * sizeof *image);
}

static void stack(int *image) {
#pragma omp parallel reduction(+ : image[ : SOME])
    add(image, SOME);
    check(image, SOME, TEAM);
}

static long private_megabytes(void) {
    char line[256];
    long kilobytes = 0;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status)) sscanf(line, "RssAnon: %ld", &kilobytes);
    fclose(status);
    return kilobytes >> 10;
}

/* A thread that had kept a log of the whole image would have twice its size besides its own copy. */
static void lean(int *image) {
#pragma omp parallel reduction(+ : image[ : POINTS])
    add(image, POINTS);
    CHECK(private_megabytes() < BYTES / MB);
    check(image, POINTS, TEAM);
}

/* Two in a row before one barrier, among counters, and then one by a smaller team. */
static void within(int *image) {
    long shots = 0, done = 0;
#pragma omp parallel
    {
#pragma omp for reduction(+ : image[ : SOME], shots) schedule(dynamic) nowait
        for (int shot = 0; shot < 4; shot++) {
            add(image, SOME), shots++;
            PRAGMA(omp atomic) done++;
        }
#pragma omp for reduction(+ : image[ : SOME])
        for (int shot = 0; shot < 3; shot++) add(image, SOME);
        CHECK(image[SOME - 1 - ME] == 7 * (1 + (SOME - 1 - ME) % 1021) && shots == 4 && done == 4);
    }
    check(image, SOME, 7);
#pragma omp parallel reduction(+ : image[ : SOME]) num_threads(3)
    add(image, SOME);
    check(image, SOME, 3);
}

/* It comes later than a log would wait for a barrier. */
static void straggler(int *image) {
#pragma omp parallel reduction(+ : image[ : SOME])
    {
        if (ME == 1) sleep(8);
        add(image, SOME);
    }
    check(image, SOME, TEAM);
}

/* One thread merges only when another has. */
static void awaited(int *image) {
    int has_merged = 0;
#pragma omp parallel num_threads(3)
    {
#pragma omp for reduction(+ : image[ : SOME]) schedule(static) nowait
        for (int shot = 0; shot < 3; shot++) {
            for (int found = shot != 1; !found;) PRAGMA(omp atomic read) found = has_merged;
            add(image, SOME);
        }
        if (ME == 0) PRAGMA(omp atomic write) has_merged = 1;
    }
    check(image, SOME, 3);
    stack(image);
}

/* One thread takes the merge's lock, since it has another, and so comes to no round. */
static void locked(int *image) {
    omp_lock_t lock;
    omp_init_lock(&lock);
#pragma omp parallel num_threads(3)
    {
        if (ME == 1) omp_set_lock(&lock), sleep(1);
#pragma omp for reduction(+ : image[ : SOME]) nowait
        for (int shot = 0; shot < 3; shot++) add(image, SOME);
        if (ME == 1) omp_unset_lock(&lock);
    }
    check(image, SOME, 3);
}

static void ignore(int signal) {}

static void handlers(int *image) {
    signal(SIGALRM, ignore);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL);
#pragma omp parallel reduction(+ : image[ : SOME])
    {
        for (double start = omp_get_wtime(); ME == 1 && omp_get_wtime() < start + 1;) usleep(1000);
        add(image, SOME);
    }
    setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL), signal(SIGALRM, SIG_IGN);
    check(image, SOME, TEAM);
}

/* Teams that run beside each other, and teams of one. */
static void nested(int *image) {
    for (int levels = 1; levels <= 2; levels++) {
        omp_set_max_active_levels(levels);
#pragma omp parallel num_threads(2)
        {
            int *half = image + ME * (SOME / 1021 * 1021);
#pragma omp parallel reduction(+ : half[ : SOME / 1021 * 1021]) num_threads(2)
            add(half, SOME / 1021 * 1021);
        }
        check(image, 2 * (SOME / 1021 * 1021), levels);
    }
}

static void until_told(int *image) {
    for (int is_first = 1, is_last = 0; !is_last; is_first = 0) {
        is_last = access("enough", F_OK) == 0;
        stack(image);
        if (is_first) fputs("it has begun\n", stderr);
    }
}

int main(int count, char **arguments) {
    int *image = calloc(POINTS + 1024, sizeof *image);
#define STORY(name) if (!strcmp(arguments[1], #name)) name(image), puts("right")
    STORY(lean); STORY(within); STORY(straggler); STORY(awaited); STORY(locked); STORY(handlers); STORY(nested); STORY(until_told);
}
