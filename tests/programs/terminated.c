/* Says whether its handler has had SIGTERM. With an argument, a thread's script sends that to the program's id.
   Otherwise the signal is blocked while a script runs commands, until ./sent exists. */
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t taken;

static void take(int signal) { taken = signal; }

static void *run(void *script) { return system(script) ? script : NULL; }

int main(int count, char **arguments) {
    static char script[100];
    static sigset_t term;
    pthread_t thread;
    signal(SIGTERM, take);
    sigaddset(&term, SIGTERM);
    sigprocmask(SIG_BLOCK, &term, NULL);
    if (count > 1) {
        sprintf(script, "kill %d; until [ -e taken ]; do sleep 0.05; done", getpid());
        pthread_create(&thread, NULL, run, script);
        /* The thread keeps it blocked, since nothing orders what its handler would store. */
        sigprocmask(SIG_UNBLOCK, &term, NULL);
        while (!taken) usleep(10000);
        fclose(fopen("taken", "w"));
        pthread_join(thread, NULL);
    } else {
        run("until [ -e sent ]; do sleep 0.01; : > reaped; done");
        sigprocmask(SIG_UNBLOCK, &term, NULL);
        while (!taken && access("resumed", F_OK)) usleep(10000);
    }
    printf("signal %d\n", taken);
}
