/* Rank 0 waits in a read or at a barrier. Two signals come, and the handler of each stores to a flag. Rank 1 polls for the second, and then ends that wait. */
#include <fcntl.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
int lockclock_rank(void), lockclock_barrier(void);
void *lockclock_region(const char *, size_t);
static struct { atomic_int signals; } *s;

static void count(int number) {
    static int signals;
    atomic_store_explicit(&s->signals, ++signals, memory_order_release);
}

static void send_after(int number, long milliseconds) {
    timer_t timer;
    /* A handler that interrupted the other would have its count overwritten by the older one. */
    struct sigaction action = {.sa_handler = count, .sa_flags = SA_RESTART};
    sigaddset(&action.sa_mask, SIGUSR1), sigaddset(&action.sa_mask, SIGUSR2);
    sigaction(number, &action, NULL);
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = number}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){.it_value = {milliseconds / 1000, milliseconds % 1000 * 1000000}}, NULL);
}

int main(int argc, char **argv) {
    char byte = 0;
    mkfifo("answers", 0600);
    int answers = open("answers", O_RDWR), waits_at_barrier = !strcmp(argv[2], "barrier");
    s = lockclock_region("s", sizeof *s);
    lockclock_barrier();
    if (lockclock_rank() == 0) {
        send_after(SIGUSR1, 300), send_after(SIGUSR2, 300 + atol(argv[1]));
        if (!waits_at_barrier && read(answers, &byte, 1) != 1) return 3;
    } else {
        while (atomic_load(&s->signals) < 2) usleep(1000);
        if (!waits_at_barrier && write(answers, &byte, 1) != 1) return 3;
        puts("seen");
    }
    lockclock_barrier();
}
