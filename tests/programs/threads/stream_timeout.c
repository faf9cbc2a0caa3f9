/* One thread keeps the lock of main's stream, and another waits for it under a timer. The argument says in which function.
   With "contexts", a timer's handler switches between two contexts instead. */
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <ucontext.h>
#include <unistd.h>

static FILE *lines;
static ucontext_t contexts[2];
static volatile sig_atomic_t ticks;

static void tick(int signal) {
    if (++ticks == 3) mkdir("ticked", 0700);
}

static void change(int signal) {
    int from = ticks++ % 2;
    swapcontext(&contexts[from], &contexts[!from]);
}

static void spin(void) {
    while (ticks < 10) {}
    _exit(0);
}

static void *take(void *way) {
    char line[9];
    ualarm(50000, 50000);
    if (!strcmp(way, "flockfile")) flockfile(lines), funlockfile(lines);
    if (!strcmp(way, "fputs")) fputs("li", lines), fputs("ve", lines), rewind(lines);
    if (!strcmp(way, "fprintf")) fprintf(lines, "%.2s%s", "lid", "ve"), rewind(lines);
    if (!strcmp(way, "fseek")) fseek(lines, 2, SEEK_CUR), fputc('v', lines), rewind(lines);
    fputs(fgets(line, sizeof line, lines) ? line : "none", stdout);
    ualarm(0, 0);
    return NULL;
}

int main(int count, char **words) {
    static char stack[1 << 18];
    pthread_t thread;
    if (!strcmp(words[1], "contexts")) {
        getcontext(&contexts[1]);
        contexts[1].uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack};
        makecontext(&contexts[1], spin, 0);
        signal(SIGALRM, change), ualarm(10000, 10000), spin();
    }
    lines = tmpfile(), fputs("line\n", lines), rewind(lines);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, NULL);
    flockfile(lines);
    pthread_create(&thread, NULL, take, words[1]);
    sigset_t alarms;
    sigemptyset(&alarms), sigaddset(&alarms, SIGALRM), pthread_sigmask(SIG_BLOCK, &alarms, NULL);
    while (access("ticked", F_OK)) usleep(10000);
    funlockfile(lines);
    return pthread_join(thread, NULL) || rmdir("ticked");
}
