/* Between two regions `main` stores a number, and an idle thread's handler loads it. The argument says how the signal gets there. */
#include <omp.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static struct { atomic_int value; char room[1 << 16]; } number, seen, is_asked;
static pthread_t last;
static const char *story;

static int is(const char *name) { return !strcmp(story, name); }

static void look(int signal) {
    if (is("threads_timer") && !is_asked.value) return;
    seen.value = number.value;
}

static void forward(int signal) { pthread_kill(last, SIGALRM); }

int main(int count, char **arguments) {
    story = arguments[1];
    signal(SIGALRM, look), signal(SIGUSR1, forward);
    int sum = 0;
    number.value = 1;
#pragma omp parallel num_threads(3) reduction(+ : sum)
    {
        sum += number.value + is_asked.value;
        if (omp_get_thread_num() == 2) last = pthread_self();
        if (omp_get_thread_num() == 2 && is("threads_timer")) ualarm(50000, 50000);
    }
    sigset_t alarms;
    sigemptyset(&alarms), sigaddset(&alarms, SIGALRM);
    if (!strncmp(story, "blocked", 7)) pthread_sigmask(SIG_BLOCK, &alarms, NULL);
    number.value = 2;
    is_asked.value = 1;
    if (is("sent")) pthread_kill(last, SIGALRM);
    else if (is("forwarded")) raise(SIGUSR1);
    else if (!is("threads_timer")) ualarm(50000, 0);
    while (!seen.value)
        if (!is("blocked_in_loop")) usleep(1000);
    ualarm(0, 0);
    printf("%d %d\n", sum, seen.value);
}
