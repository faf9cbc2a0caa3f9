/* Gets ready for signals only after some work, and then counts them until there is a file called "stop".
   With "twice" it first has a handler that fails, as Python has, and with "waits" it uses sigtimedwait. With "unevenly" it has that first
   handler only while there is a file of that name. */
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#ifdef RANKS
#include <lockclock.h>
#endif

static const int NUMBERS[] = {SIGHUP, SIGINT, SIGTERM, SIGUSR1};
static volatile sig_atomic_t taken;

static void take(int number) { taken++, (void)!write(2, "asked\n", 6); }
static void fail(int number) { _exit(3); }

static void set_all(void (*handler)(int)) {
    for (int index = 0; index < 4; index++) signal(NUMBERS[index], handler);
}

/* It polls, since a single look would get its old answer after going back. */
static int is_there_now(const char *name) {
    for (int turn = 0; turn < 4; turn++) (void)!access(name, F_OK), usleep(1000);
    return !access(name, F_OK);
}

int main(int count, char **words) {
    const char *way = words[count - 1];
    sigset_t awaited;
    sigemptyset(&awaited);
#ifdef RANKS
    lockclock_barrier();
#endif
    if (!strcmp(way, "twice") || !strcmp(way, "unevenly") && is_there_now(way)) set_all(fail);
    fputs("begun\n", stderr);
    sleep(1); /* Stands for that work. */
    if (strcmp(way, "waits")) set_all(take);
    else for (int index = 0; index < 4; index++) sigaddset(&awaited, NUMBERS[index]);
    sigprocmask(SIG_BLOCK, &awaited, NULL);
    fputs("ready\n", stderr);
    while (access("stop", F_OK))
        if (sigtimedwait(&awaited, NULL, &(struct timespec){.tv_nsec = 10000000}) > 0) take(0);
    printf("%d\n", taken);
}
