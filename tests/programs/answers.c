/* Ways in which a program meets a signal that asks for an end. The argument says which. */
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static const char *way;
static volatile sig_atomic_t is_asked;

static int is(const char *word) { return strstr(way, word) != NULL; }
static void note(int signal) { is_asked = 1; }
static void leave(int signal) { _exit(42); }

static void await(const char *name) {
    while (access(name, F_OK)) usleep(10000);
}

static void *work(void *unused) {
    sigset_t none;
    sigemptyset(&none);
    pthread_sigmask(SIG_SETMASK, &none, NULL);
    while (is("prints")) puts("a line of output");
    if (is("restores")) mkdir("begun", 0700), await("installed"), signal(SIGTERM, signal(SIGTERM, SIG_IGN));
    if (is("system")) printf("%d\n", system("exec ./answers child")), fflush(stdout);
    fputs("ready\n", stderr);
    for (;;) sleep(1);
    return unused;
}

static void *rest(void *unused) {
    for (;;) sleep(1);
    return unused;
}

int main(int count, char **words) {
    sigset_t all;
    pthread_t thread;
    way = words[count - 1];
    sigfillset(&all);
    if (is("child")) fputs("shell\n", stderr), rest(NULL);
    if (is("tidies")) {
        signal(SIGINT, note);
        fputs("ready\n", stderr);
        while (!is_asked && access("stop", F_OK)) usleep(10000);
        return is_asked ? await("tidy"), 3 : 0;
    }
    if (is("outlives")) {
        sleep(1); /* Stands for work before it has a handler. */
        signal(SIGHUP, note);
        fputs("ready\n", stderr);
        while (!is_asked && access("stop", F_OK)) usleep(10000);
        return fputs("asked\n", stderr), await("stop"), 0;
    }
    if (is("stops") && !fork()) raise(SIGSTOP), execlp("true", "true", NULL);
    if (is("blocks")) pthread_sigmask(SIG_BLOCK, &all, NULL);
    if (is("prints") || is("system")) signal(SIGTERM, leave), signal(SIGINT, SIG_DFL);
    if (is("company")) pthread_create(&thread, NULL, rest, NULL);
    if (is("main")) work(NULL);
    pthread_create(&thread, NULL, work, NULL);
    if (is("exits")) pthread_exit(NULL);
    if (is("restores")) await("begun"), signal(SIGTERM, leave), mkdir("installed", 0700), rest(NULL);
    pthread_join(thread, NULL);
}
