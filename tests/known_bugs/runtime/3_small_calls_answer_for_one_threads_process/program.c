// Calls that answer otherwise than on one machine, and say nothing. With "control", main does the thread's work.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <locale.h>
#include <omp.h>
#include <pthread.h>
#include <search.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/select.h>
#include <unistd.h>

static const char *which;
static void *given;
static int ends[2];
static int is(const char *name) { return !strcmp(which, name); }

static void *work(void *unused) {
    sigset_t mask;
    Dl_info place;
    fd_set set;
    struct timeval left = {0, 20000};
    if (is("mask")) pthread_sigmask(SIG_BLOCK, 0, &mask), printf("SIGINT blocked: %d\n", sigismember(&mask, SIGINT));
    if (is("locale")) printf("decimal point %d\n", ((struct lconv *)given)->decimal_point[0]);
    if (is("dladdr")) printf("%s\n", dladdr(given, &place) ? place.dli_sname : "not found");
    if (is("getopt")) getopt(3, (char *[]){"program", "-a", "-b", 0}, "ab");
    if (is("hsearch")) printf("%s\n", (char *)hsearch((ENTRY){"key"}, FIND)->data);
    if (is("select")) {
        FD_ZERO(&set);
        FD_SET(ends[0], &set);
        select(ends[0] + 1, &set, 0, 0, &left), printf("%ld us left\n", left.tv_usec);
    }
    return 0;
}

int main(int count, char **arguments) {
    which = arguments[1];
    int control = count > 2;
    if (is("affinity")) {
        char text[32];
#pragma omp parallel num_threads(3) if (!control)
        if (omp_get_thread_num() == omp_get_num_threads() - 1) omp_capture_affinity(text, sizeof text, "thread %n of %N");
        return puts(text) < 0;
    }
    pthread_attr_t attributes;
    sigset_t all;
    pthread_attr_init(&attributes), sigfillset(&all), pipe(ends);
    if (is("mask")) pthread_attr_setsigmask_np(&attributes, &all);
    if (is("locale")) setlocale(LC_ALL, "C.UTF-8"), given = localeconv();
    if (is("dladdr")) given = dlsym(dlopen("libz.so.1", RTLD_NOW), "crc32");
    if (is("hsearch")) hcreate(9), hsearch((ENTRY){"key", "value"}, ENTER);
    pthread_t thread;
    if (control) work(0);
    else pthread_create(&thread, &attributes, work, 0), pthread_join(thread, 0);
    if (is("getopt")) printf("optind %d\n", optind);
}
