/* Says whether its handler has had SIGTERM. With an argument, a thread's script sends that to the program's id, and with a second only that thread can take it.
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
    static char script[200];
    static sigset_t term;
    pthread_t thread;
    signal(SIGTERM, take);
    sigaddset(&term, SIGTERM);
    if (count > 1) {
        sprintf(script, "until [ -e ready ]; do sleep 0.05; done; kill %d; until [ -e taken ]; do sleep 0.05; done", getpid());
        pthread_create(&thread, NULL, run, script);
        if (count > 2) sigprocmask(SIG_BLOCK, &term, NULL);
        fclose(fopen("ready", "w"));
        while (!taken) usleep(10000);
        fclose(fopen("taken", "w"));
        pthread_join(thread, NULL);
    } else {
        sigprocmask(SIG_BLOCK, &term, NULL);
        run("until [ -e sent ]; do sleep 0.01; : > reaped; done");
        sigprocmask(SIG_UNBLOCK, &term, NULL);
        while (!taken && access("resumed", F_OK)) usleep(10000);
    }
    printf("signal %d\n", taken);
}
