#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <sys/timerfd.h>

int main(int argc, char **argv) {
    int timer = timerfd_create(CLOCK_MONOTONIC, 0), is_count = !strcmp(argv[1], "count");
    struct itimerspec times = {.it_interval = {1, 0}};
    struct timespec now;
    uint64_t ticks;
    /* Come to the middle of a second. */
    clock_gettime(CLOCK_MONOTONIC, &now);
    usleep((1500000000 - now.tv_nsec) % 1000000000 / 1000);
    clock_gettime(CLOCK_MONOTONIC, &now);
    /* Tick on every whole second: since five seconds ago, or in the control from the next on. */
    times.it_value.tv_sec = now.tv_sec + (argc > 2 ? 1 : -5);
    timerfd_settime(timer, TFD_TIMER_ABSTIME, &times, NULL);
    read(timer, &ticks, sizeof ticks);
    if (is_count) return printf("%d ticks\n", (int)ticks) < 0;
    read(timer, &ticks, sizeof ticks);
    clock_gettime(CLOCK_MONOTONIC, &now);
    printf("on the second: %d\n", now.tv_nsec < 400000000);
}
