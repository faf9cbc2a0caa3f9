/* Stores to a mapped file, gives a sign, and then computes, so that only the sign can have brought just that store to the file.
   The arguments are the sign, the mapping's length in kilobytes, and "thread" if a second thread is to do all that, or "section" if
   that is to hold a mutex too. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static char *mapping;
static const char *sign;
static size_t length;
static FILE *progress;
static int other, never[2];
static pthread_barrier_t pair;

static int is(const char *name) { return !strcmp(sign, name); }

static void compute(void) {
    for (unsigned long step = 0;; step++) __asm__ volatile("" : "+r"(step) : : "memory");
}

static void await_nothing(void) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static pthread_cond_t silence = PTHREAD_COND_INITIALIZER;
    for (pthread_mutex_lock(&mutex);;) pthread_cond_wait(&silence, &mutex);
}

static void *work(void *unused) {
    pid_t child = 0;
    int lock = open("progress", O_RDONLY);
    if (is("unlock") || is("close")) flock(lock, LOCK_EX);
    if (is("wait")) posix_spawnp(&child, "sh", 0, 0, (char *[]){"sh", "-c", "until grep -q x data; do sleep 0.01; done", 0}, environ);
    mapping[length - 1] = 'x';
    if (is("print")) puts("data"), fflush(stdout);
    if (is("stream")) fputs("data\n", progress), fflush(progress);
    if (is("write")) (void)!write(other, "x", 1);
    if (is("name")) mkdir("done", 0700);
    if (is("unlock")) flock(lock, LOCK_UN);
    if (is("close")) close(lock);
    if (is("signal")) sigqueue(getppid(), 0, (union sigval){0});
    if (is("wait")) waitpid(child, NULL, 0);
    if (is("sleep")) sleep(1000);
    if (is("read")) (void)!read(never[0], &lock, 1);
    while (is("barrier")) pthread_barrier_wait(&pair);
    if (is("join")) pthread_exit(NULL);
    if (is("condition") || is("dozing")) await_nothing();
    if (is("meeting")) pthread_barrier_wait(&pair);
    // A write-back that comes by itself has this too.
    if (!is("none")) mapping[length - 2] = '!';
    compute();
    return unused;
}

static void *keep_company(void *unused) {
    for (;;) usleep(100000), pthread_barrier_wait(&pair);
    return unused;
}

static void *work_in_section(void *unused) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_mutex_lock(&mutex);
    return work(unused);
}

int main(int count, char **words) {
    sign = words[1], length = atol(words[2]) << 10;
    int file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
    progress = fopen("progress", "w"), other = open("other", O_WRONLY | O_CREAT, 0600);
    if (ftruncate(file, length)) return 1;
    mapping = mmap(NULL, length, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    pthread_t thread;
    if (pipe(never)) return 1;
    if (is("barrier")) pthread_barrier_init(&pair, NULL, 2), pthread_create(&thread, NULL, keep_company, NULL);
    if (is("meeting")) pthread_barrier_init(&pair, NULL, 2);
    if (count == 3) work(NULL);
    pthread_create(&thread, NULL, strcmp(words[3], "section") ? work : work_in_section, NULL);
    while (is("dozing")) usleep(100000);
    if (!is("condition") && !is("meeting")) pthread_join(thread, NULL);
    compute();
}
