/* Threads that hand over by an atomic flag alone. The argument names one story. */
#include "common.h"
#include <fcntl.h>
#include <sched.h>
#include <stdatomic.h>
#include <sys/stat.h>

static atomic_int turn;

static void await(int wanted) {
    while (atomic_load_explicit(&turn, memory_order_acquire) != wanted) sched_yield();
}

static void *print_in_turn(void *first) {
    for (int row = (long)first; row < 3 * TEAM; row += TEAM) {
        await(row);
        printf(row % 4 == 3 ? "%d\n" : "%d ", row);
        atomic_store_explicit(&turn, row + 1, memory_order_release);
    }
    return NULL;
}

static void output(void) { team(print_in_turn); }

static void *look_round(void *unused) {
    struct stat status;
    atomic_store(&turn, 1);
    await(2);
    const char *mode = getenv("MODE_OF_RUN");
    CHECK(mode && fstat(open("result", O_CREAT | O_WRONLY, 0666), &status) == 0);
    printf("%s %o\n", mode, status.st_mode & 0777);
    return unused;
}

static void settings(int is_released) {
    char folder[] = "runXXXXXX";
    pthread_t thread = start(look_round, NULL);
    await(1);
    CHECK(mkdtemp(folder) && chdir(folder) == 0 && setenv("MODE_OF_RUN", "fast", 1) == 0);
    umask(077);
    if (is_released) atomic_store_explicit(&turn, 2, memory_order_release);
    else atomic_store(&turn, 2);
    while (access("result", F_OK) != 0 && access("../result", F_OK) != 0) usleep(1000);
    finish(thread);
    CHECK(access("result", F_OK) == 0);
}

int main(int count, char **arguments) {
    CHECK(count == 2);
    if (!strcmp(arguments[1], "output")) output();
    else settings(!strcmp(arguments[1], "released_settings"));
}
