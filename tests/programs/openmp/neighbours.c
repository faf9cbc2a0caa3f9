/* Threads that wait for each other by other means than barriers. */
#include "common.h"

static long own, *leaders;
#pragma omp threadprivate(own)

/* Two threads run three sections: a consumer, its producer, and something else. */
static void consume_and_produce(int round) {
    int item = 0, got = 0;
#pragma omp parallel sections num_threads(2)
    {
#pragma omp section
        while (!got) {
#pragma omp critical
            got = item;
        }
#pragma omp section
#pragma omp critical
        item = round;
#pragma omp section
        printf("%d\n", round);
    }
}

static void read_the_leaders_data_after_a_pipe(void) {
    int there[2], back[2];
    CHECK(pipe(there) == 0 && pipe(back) == 0);
    leaders = &own;
#pragma omp parallel num_threads(2)
    for (char round = 1, told; round < 9; round++) {
        if (omp_get_thread_num() == 0) own = round, CHECK(write(there[1], "!", 1) == 1 && read(back[0], &told, 1) == 1);
        else CHECK(read(there[0], &told, 1) == 1 && *leaders == round && write(back[1], "!", 1) == 1);
    }
}

int main(int count, char **arguments) {
    if (count > 1) read_the_leaders_data_after_a_pipe();
    else for (int round = 1; round <= 5; round++) consume_and_produce(round);
}
