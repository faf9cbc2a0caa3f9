/* Threads whose results lie among each other count their progress under `critical`, in the way that the argument names. */
#include "common.h"

enum { ROWS = 600, ROUNDS = 20, WIDTH = 1500 };

static int *results; /* [row][column], with a column for each thread and round */
static long done, tickets;
static int finished[MOST_THREADS], is_verbose;

static void work(int column) {
    for (int row = 0; row < ROWS; row++) results[row * WIDTH + column] += row + column + 1;
}

static long sum(int columns) {
    long sum = 0;
    for (int row = 0; row < ROWS; row++)
        for (int column = 0; column < columns; column++) sum += results[row * WIDTH + column];
    return sum;
}

/* What a thread has counted in `finished` has been written. */
static void check(int thread, int rounds) {
    for (int column = thread * ROUNDS; column < thread * ROUNDS + rounds; column++)
        CHECK(results[(ROWS - 1) * WIDTH + column] == ROWS + column);
}

static long look(void) {
    long seen;
#pragma omp critical
    seen = done;
    return seen;
}

int main(int count, char **arguments) {
    const char *way = arguments[1];
    int threads = omp_get_max_threads(), columns = threads * ROUNDS;
    int is_watched = !strcmp(way, "watched"), is_ticket = !strcmp(way, "ticket"), is_own = !strcmp(way, "own");
    results = calloc(ROWS * WIDTH, sizeof *results);
    is_verbose = count > 2;
#pragma omp parallel
    {
        int me = omp_get_thread_num();
        for (int round = 0; round < ROUNDS; round++) {
            work(me * ROUNDS + round);
            if (is_ticket) {
                long mine;
#pragma omp critical
                mine = ++tickets;
                if (mine == columns) printf("the last sees %ld\n", sum(columns));
            } else if (is_own) {
                int rounds, next = (me + 1) % threads;
#pragma omp critical(own)
                finished[me]++;
#pragma omp critical(own)
                rounds = finished[next];
                check(next, rounds);
            } else {
#pragma omp critical
                {
                    done++;
                    if (is_verbose) printf("%ld\n", done);
                }
            }
        }
        /* The others only wait meanwhile, and so publish nothing by themselves. */
        if (is_watched && me == 1) {
            while (look() < columns) usleep(1000);
            printf("the watcher sees %ld\n", sum(columns));
            fclose(fopen("seen", "w"));
        }
        while (is_watched && access("seen", F_OK)) {}
    }
    unlink("seen");
    printf("%ld sections, and a sum of %ld\n", done + tickets, sum(columns));
}
