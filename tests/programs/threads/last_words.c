/* What must be in the files and the output, however the program ends. The second argument names the ending. */
#include "stories.h"
#include <sys/signalfd.h>
#ifdef _OPENMP
#include <omp.h>
#endif

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t never = PTHREAD_COND_INITIALIZER;
static pthread_barrier_t barrier;
static pthread_t main_thread;
static const char *ending;
static char *mapping;
static FILE *shared_log;
static int file;

static void *end(void *unused) {
    if (!strcmp(ending, "_exit")) _exit(0);
    if (!strcmp(ending, "quick_exit")) quick_exit(0);
    if (!strcmp(ending, "abort")) abort();
    if (!strcmp(ending, "trap")) __builtin_trap();
    if (!strcmp(ending, "fault")) *(volatile int *)unused = 0;
    if (!strcmp(ending, "term")) raise(SIGTERM);
    exit(0);
}

static void *store_and_sleep(void *unused) {
    pthread_mutex_lock(&mutex);
    memset(mapping, 's', 1000);
    pthread_mutex_unlock(&mutex);
    memset(mapping + 5000, 'u', 1000);
    cue("stored");
    for (;;) pause();
    return unused;
}

static void *write_and_end(void *unused) {
    char record[4096] = "record";
    for (int i = 0; i < 200; i++) CHECK(write(file, record, sizeof record) == sizeof record);
    return end(unused);
}

static void *say_and_end(void *unused) {
    printf("the matrix is singular");
    fflush(stdout);
    return end(unused);
}

static void *print_and_compute(void *unused) {
    fputs("kept\n", fopen("own", "w"));
    for (int i = 0; i < 100; i++) printf("result %d\n", i);
    cue("printed");
    compute();
}

static void *log_for_ever(void *number) {
    for (long line = 0;; line++) {
        if (is("busy-locked")) flockfile(shared_log);
        fprintf(shared_log, "%ld %ld\n", (long)number, line);
        if (is("busy-locked")) funlockfile(shared_log);
        if (line == 100) cue((char[]){'0' + (long)number, 0});
    }
}

static void *start_stuck_filter(void *unused) {
    shared_log = popen("exec >&- 2>&-; while [ -d ../out ]; do sleep 0.1; done", "w");
    return unused;
}

static void *store_and_end(void *unused) {
    memset(mapping + 3, '-', 100);
    return end(unused);
}

static void *store_write_and_meet(void *unused) {
    memcpy(mapping, "old", 3);
    fputs("NEW", fopen("mapped", "r+"));
    cue("written");
    pthread_barrier_wait(&barrier);
    return unused;
}

static void *read_every_signal(void *all) {
    struct signalfd_siginfo taken;
    int signals = signalfd(-1, all, 0);
    fputs("kept\n", fopen("own", "w"));
    cue("reading");
    while (read(signals, &taken, sizeof taken) > 0) dprintf(1, "signal %d\n", taken.ssi_signo);
    return NULL;
}

static void save(void) { CHECK(write(open("saved", O_WRONLY | O_CREAT, 0644), "state", 5) == 5); }

static void end_at_once(int signal) { _exit(0); }

static void *interrupt_main(void *unused) {
    await_cue("waiting");
    usleep(100000);
    pthread_kill(main_thread, SIGALRM);
    for (;;) pause();
    return unused;
}

static ssize_t crash(void *cookie, const char *bytes, size_t count) { abort(); }

static void *leave_a_crash(void *unused) {
    fputs("results", fopencookie(NULL, "w", (cookie_io_functions_t){.write = crash}));
    cue("buffered");
    compute();
}

int main(int argc, char **argv) {
    begin(argc, argv);
    ending = argc > 2 ? argv[2] : "exit";
    main_thread = pthread_self();
    if (is("mapped")) {
        mapping = map_file("mapped", 8192);
        mapping[8000] = 'm';
        start(store_and_sleep, NULL);
        await_cue("stored");
        in_thread(end);
    } else if (is("written")) {
        file = open("written", O_WRONLY | O_CREAT, 0644);
        in_thread(write_and_end);
    } else if (is("unfinished")) {
        in_thread(say_and_end);
    } else if (is("redirected") || is("defaults") || is("handlers")) {
        for (int number = 1; number < NSIG && !is("redirected"); number++) signal(number, is("defaults") ? SIG_DFL : end_at_once);
        CHECK(freopen("results", "w", stdout));
        start(print_and_compute, NULL);
        await_cue("printed");
    } else if (is("busy") || is("busy-locked")) {
        shared_log = fopen("log", "w");
        for (long i = 0; i < TEAM; i++) start(log_for_ever, (void *)i);
        for (long i = 0; i < TEAM; i++) await_cue((char[]){'0' + i, 0});
    } else if (is("quick-handler")) {
        at_quick_exit(save);
        in_thread(end);
    } else if (is("handler")) {
        memset(map_file("mapped", 4096), 'x', 4096);
        signal(SIGALRM, end_at_once);
        pthread_barrier_init(&barrier, NULL, 2);
        pthread_t thread = start(interrupt_main, NULL);
        cue("waiting");
        if (!strcmp(ending, "join")) finish(thread);
        if (!strcmp(ending, "barrier")) pthread_barrier_wait(&barrier);
        for (pthread_mutex_lock(&mutex);;) pthread_cond_wait(&never, &mutex);
    } else if (is("crashing-flush")) {
        start(leave_a_crash, NULL);
        await_cue("buffered");
    } else if (is("child")) {
        FILE *filter = popen("sleep 0.3; sort -n >sorted; echo sorted", "w");
        for (int i = 0; i < 1000; i++) fprintf(filter, "%d\n", i * 7 % 1000);
    } else if (is("daemon")) {
        CHECK(system("(while [ -d ../out -a ! -e returned ]; do sleep 0.1; done; echo later) &") == 0);
    } else if (is("stuck")) {
        in_thread(start_stuck_filter);
        alarm(1);
        pclose(shared_log);
    } else if (is("team")) {
        mapping = map_file("mapped", 4096);
#ifdef _OPENMP
#pragma omp parallel num_threads(3)
        {
            mapping[omp_get_thread_num()] = 1;
#pragma omp barrier
            if (omp_get_thread_num() == 0) alarm(1);
            if (omp_get_thread_num() == 1) sleep(1000);
        }
#endif
    } else if (is("header")) {
        in_thread(nothing);
        mapping = memset(map_file("mapped", 4096), '.', 4096);
        fputs("header", fopen("mapped", "r+"));
        in_thread(store_and_end);
    } else if (is("at-barrier")) {
        mapping = map_file("mapped", 4096);
        pthread_barrier_init(&barrier, NULL, 2);
        start(store_write_and_meet, NULL);
        await_cue("written");
        usleep(300000);
    } else if (is("full-pipe")) {
        static char block[65536];
        FILE *filter = popen("while [ -d ../out -a ! -e returned ]; do sleep 0.1; done; wc -c", "w");
        CHECK(write(fileno(filter), block, sizeof block) == sizeof block && fputs("tail", filter) >= 0);
        in_thread(end);
    } else if (is("signal-file")) {
        static sigset_t all;
        CHECK(sigfillset(&all) == 0 && pthread_sigmask(SIG_BLOCK, &all, NULL) == 0);
        start(read_every_signal, &all);
        await_cue("reading");
        usleep(100000);
    } else if (is("linked")) {
        int nameless = open(".", O_TMPFILE | O_RDWR, 0644);
        CHECK(ftruncate(nameless, 4096) == 0);
        memset(mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, nameless, 0), 'x', 4096);
        char name[40];
        sprintf(name, "/proc/self/fd/%d", nameless);
        CHECK(linkat(AT_FDCWD, name, AT_FDCWD, "results", AT_SYMLINK_FOLLOW) == 0);
    } else {
        CHECK(!"a story");
    }
    return 0;
}
