/* Says whether its handler has had SIGTERM. With an argument, a thread's script sends that to the program's id, and a second says who alone can take it: main, or that thread.
   Otherwise the signal is blocked while a script runs commands, until ./sent exists. */
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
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
        int is_mains = count > 2 && !strcmp(arguments[2], "to-main");
        if (is_mains) sigprocmask(SIG_BLOCK, &term, NULL);
        pthread_create(&thread, NULL, run, script);
        if (count > 2) sigprocmask(is_mains ? SIG_UNBLOCK : SIG_BLOCK, &term, NULL);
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
