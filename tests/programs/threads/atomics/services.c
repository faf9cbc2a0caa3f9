/* What libc keeps for a thread is handed over by an atomic store, even after a long run of them, and from within `flockfile`. */
#include "../common.h"
#include <fcntl.h>
#include <locale.h>
#include <stdatomic.h>

enum { RUN = 1000, ROUNDS = 4 };

/* The first only makes the run. Each round has a fresh page. */
static struct {
    _Alignas(4096) atomic_long busy;
    atomic_long ready;
} *pages;
static atomic_long turn;

static void await(atomic_long *word, long value) {
    while (*word < value) usleep(1000);
}

static void *give(void *unused) {
    for (int round = 0; round < ROUNDS; round++) {
        await(&turn, round);
        for (int step = 0; step < RUN; step++) pages[round].busy++;
        if (round == 0) printf("printed, ");
        if (round == 1) putc_unlocked('*', stdout);
        if (round == 2) setenv("HANDED", "yes", 1);
        if (round == 3) setlocale(LC_ALL, "C.UTF-8");
        pages[round].ready = 1;
        close(creat((char[]){'0' + round, 0}, 0600));
    }
    await(&turn, ROUNDS);
    flockfile(stdout);
    printf("first ");
    turn++;
    usleep(100000);
    puts("second");
    funlockfile(stdout);
    return unused;
}

static void *take(void *unused) {
    /* This thread is in a run of its own when it acquires. */
    atomic_long *own = calloc(1, sizeof *own);
    for (int round = 0; round < ROUNDS; round++) {
        /* To poll the word would take its token away. */
        while (unlink((char[]){'0' + round, 0})) usleep(1000);
        for (int step = 0; step < RUN; step++) ++*own;
        await(&pages[round].ready, 1);
        pages[round].busy++;
        printf("%s %s\n", getenv("HANDED") ?: "no", setlocale(LC_ALL, NULL));
        turn++;
    }
    await(&turn, ROUNDS + 1);
    puts("third");
    fflush(stdout);
    return unused;
}

int main(void) {
    pages = aligned_alloc(4096, ROUNDS * sizeof *pages);
    memset(pages, 0, ROUNDS * sizeof *pages);
    pthread_t giver = start(give, NULL), taker = start(take, NULL);
    finish(giver), finish(taker);
}
