// Scenes for a job that goes back. The first argument names one. Each prints "right" if it ends as it would natively.
//
// A scene stops at gates: it says "at NAME", and waits until there is a file of that name.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <locale.h>
#include <mqueue.h>
#include <pthread.h>
#include <semaphore.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (fprintf(stderr, "line %d: %m\n", __LINE__), exit(3)))

static void gate(const char *name) {
    fprintf(stderr, "at %s\n", name);
    while (access(name, F_OK) != 0) usleep(10000);
}

static void plain(void) { gate("one"); }

static void background(void) {
    CHECK(system("(until [ -e one ]; do sleep 0.1; done; touch archive) &") == 0);
    gate("one");
    while (access("archive", F_OK) != 0) usleep(10000);
}

static void dawdle(int signal) { CHECK(write(2, "busy\n", 5) == 5), usleep(1000000); }

// The timer runs out while the child is being announced, most of the time.
static void late_fork(void) {
    signal(SIGALRM, dawdle);
    gate("one");
    CHECK(setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 4000}, NULL) == 0);
    if (fork() == 0) execl("/bin/sh", "sh", "-c", "echo at two >&2; until [ -e two ]; do sleep 0.1; done", NULL), _exit(1);
    gate("two");
}

static sigjmp_buf way_out;

static void jump(int signal) { siglongjmp(way_out, 1); }

static void fork_after_jump(void) {
    signal(SIGUSR1, jump);
    if (!sigsetjmp(way_out, 1)) raise(SIGUSR1);
    if (fork() == 0) execlp("true", "true", NULL), _exit(1);
    CHECK(wait(NULL) > 0);
    gate("one");
}

static void *await_gate(void *unused) {
    while (access("one", F_OK) != 0) usleep(10000);
    return NULL;
}

static void left_join(void) {
    pthread_t thread;
    signal(SIGALRM, jump);
    CHECK(pthread_create(&thread, NULL, await_gate, NULL) == 0);
    if (!sigsetjmp(way_out, 1)) ualarm(300000, 0), pthread_join(thread, NULL);
    gate("one");
}

static void listener(void) {
    struct sockaddr_un address = {AF_UNIX, "steering"};
    int file = socket(AF_UNIX, SOCK_STREAM, 0);
    CHECK(bind(file, (void *)&address, sizeof address) == 0 && listen(file, 1) == 0);
    gate("one");
}

static void queue(void) {
    mq_unlink("/no such queue");
    gate("one");
}

static void device(void) {
    close(open("/dev/ptmx", O_RDWR | O_NOCTTY));
    gate("one");
}

static void asynchronous(void) {
    static __thread aio_context_t context;
    syscall(SYS_io_submit, context, 0, NULL);
    gate("one");
}

static void unheard_of(void) {
    syscall(9999);
    gate("one");
}

static void semaphore(void) {
    char name[40];
    snprintf(name, sizeof name, "/relapses-%d-%ld", getpid(), (long)time(NULL));
    sem_t *slots = sem_open(name, O_CREAT, 0600, 1);
    CHECK(slots != SEM_FAILED && sem_close(slots) == 0);
    gate("one");
    gate("two");
    CHECK((slots = sem_open(name, 0)) != SEM_FAILED && sem_wait(slots) == 0);
    fprintf(stderr, "took %s\n", name);
    gate("three");
}

static void long_calls(void) {
    static __thread char buffer[4 << 20];
    int file = open("/dev/urandom", O_RDONLY), pair[2];
    for (int turn = 0; turn < 100; turn++) CHECK(read(file, buffer, sizeof buffer) == sizeof buffer);
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0);
    CHECK(setsockopt(pair[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){1, 0}, sizeof(struct timeval)) == 0);
    for (int turn = 0; turn < 3; turn++) CHECK(recv(pair[0], buffer, 1, 0) < 0 && errno == EAGAIN);
}

static void locales(void) {
    CHECK(setlocale(LC_ALL, "C.UTF-8"));
    fputs("at one\n", stderr);
    while (access("one", F_OK) != 0)
        for (int turn = 0; turn < 1000; turn++) setlocale(LC_NUMERIC, "C"), setlocale(LC_NUMERIC, "C.UTF-8");
}

static sigset_t awaited;

static void *await_signal(void *name) {
    int signal;
    if (name) gate(name);
    CHECK(sigwait(&awaited, &signal) == 0);
    return NULL;
}

static pthread_t start_waiter(char *name) {
    pthread_t thread;
    sigaddset(&awaited, SIGUSR1);
    pthread_sigmask(SIG_BLOCK, &awaited, NULL);
    CHECK(pthread_create(&thread, NULL, await_signal, name) == 0);
    return thread;
}

static void signal_thread(void) {
    pthread_t thread = start_waiter(NULL);
    gate("one");
    pthread_kill(thread, SIGUSR1);
    pthread_join(thread, NULL);
}

static void pending_signal(void) {
    pthread_t thread = start_waiter("one");
    pthread_kill(thread, SIGUSR1);
    pthread_join(thread, NULL);
}

static void sealed_mapping(void) {
    int file = open("table", O_RDWR | O_CREAT, 0644);
    char text[4];
    CHECK(write(file, "old.", 4) == 4);
    char *table = mmap(NULL, 4, PROT_READ, MAP_SHARED, file, 0);
    gate("one");
    CHECK(mprotect(table, 4, PROT_READ | PROT_WRITE) == 0);
    memcpy(table, "new!", 4);
    CHECK(munmap(table, 4) == 0 && pread(file, text, 4, 0) == 4 && memcmp(text, "new!", 4) == 0);
}

// None of these takes memory: a page of a vast file, zeroes from a device, a reservation, and a table that is only read.
static void vast_mappings(void) {
    enum { PROBES = 100000, STRIDE = 8192 };
    int file = open("survey", O_RDWR | O_CREAT, 0644), zeroes = open("/dev/zero", O_RDONLY), found = 0;
    int unwritten = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
    CHECK(ftruncate(file, 1L << 30) == 0 && mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, file, 0) != MAP_FAILED);
    CHECK(access("with zeroes", F_OK) != 0 || mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, zeroes, 0) != MAP_FAILED);
    CHECK(mmap(NULL, 1L << 39, PROT_NONE, unwritten, -1, 0) != MAP_FAILED);
    volatile char *table = mmap(NULL, (size_t)PROBES * STRIDE, PROT_READ | PROT_WRITE, unwritten, -1, 0);
    CHECK(table != MAP_FAILED && madvise((void *)table, (size_t)PROBES * STRIDE, MADV_NOHUGEPAGE) == 0);
    table[0] = 1;
    for (size_t probe = 0; probe < PROBES; probe++) found += table[probe * STRIDE];
    gate("one");
    struct rusage usage;
    CHECK(getrusage(RUSAGE_SELF, &usage) == 0 && usage.ru_maxrss < 200 << 10 && found == table[0]);
}

__attribute__((noinline)) static void use_a_large_frame(void) {
    volatile char field[20 << 20];
    for (size_t index = sizeof field; index--;) field[index] = 1;
    gate("one");
    CHECK(field[0] == 1);
}

static void raised_stack(void) {
    struct rlimit limit;
    CHECK(getrlimit(RLIMIT_STACK, &limit) == 0);
    limit.rlim_cur = 64 << 20;
    CHECK(setrlimit(RLIMIT_STACK, &limit) == 0);
    use_a_large_frame();
}

static void locked_folder(void) {
    CHECK(flock(open(".", O_RDONLY), LOCK_EX) == 0);
    gate("one");
}

static void descriptors(void) {
    char text[100];
    int own = open("/proc/self/statm", O_RDONLY);
    CHECK(fcntl(0, F_SETFL, O_NONBLOCK) == 0);
    gate("one");
    CHECK(pread(own, text, sizeof text, 0) > 0 && fcntl(0, F_GETFL) & O_NONBLOCK);
}

static void processor_time(void) {
    while (clock() < CLOCKS_PER_SEC / 2) {}
    gate("one");
    cpu_set_t cores, one;
    CHECK(clock() >= CLOCKS_PER_SEC / 2 && sched_getaffinity(0, sizeof cores, &cores) == 0);
    for (int core = 0; core < CPU_SETSIZE; core++) {
        CPU_ZERO(&one);
        CPU_SET(core, &one);
        CHECK(!CPU_ISSET(core, &cores) || (sched_setaffinity(0, sizeof one, &one) == 0 && sched_getcpu() == core));
    }
}

static volatile long tallies[4 << 20], is_done;
#define LAST_TALLY tallies[sizeof tallies / sizeof *tallies - 1]

static void tally(int signal) { tallies[0]++, LAST_TALLY++; }

static void *take_alarms(void *unused) {
    pthread_sigmask(SIG_UNBLOCK, &awaited, NULL);
    while (!is_done) usleep(1000);
    return NULL;
}

static void alarms(void) {
    pthread_t thread;
    memset((void *)tallies, 1, sizeof tallies);
    sigaddset(&awaited, SIGALRM);
    pthread_sigmask(SIG_BLOCK, &awaited, NULL);
    signal(SIGALRM, tally);
    CHECK(pthread_create(&thread, NULL, take_alarms, NULL) == 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, NULL);
    gate("one");
    is_done = 1;
    CHECK(pthread_join(thread, NULL) == 0 && tallies[0] == LAST_TALLY);
}

static volatile sig_atomic_t beats;

static void beat(int signal) { beats++; }

// A repeating timer has no time left while its signal is pending.
static void expired_timer(void) {
    sigset_t alarms, pending;
    sigemptyset(&alarms), sigaddset(&alarms, SIGALRM), sigprocmask(SIG_BLOCK, &alarms, NULL), signal(SIGALRM, beat);
    struct itimerval times = {{0, 20000}, {0, 20000}};
    CHECK(setitimer(ITIMER_REAL, &times, NULL) == 0);
    while (sigpending(&pending), !sigismember(&pending, SIGALRM)) usleep(1000);
    gate("one");
    CHECK(getitimer(ITIMER_REAL, &times) == 0 && times.it_interval.tv_usec == 20000);
    for (sigprocmask(SIG_UNBLOCK, &alarms, NULL); beats < 3;) usleep(1000);
}

static pthread_mutex_t checked = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
static pthread_cond_t woken = PTHREAD_COND_INITIALIZER;

static void *idle(void *unused) {
    CHECK(pthread_mutex_lock(&checked) == 0);
    while (!is_done) CHECK(pthread_cond_wait(&woken, &checked) == 0);
    CHECK(pthread_mutex_unlock(&checked) == 0);
    return NULL;
}

static void idle_helper(void) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, idle, NULL) == 0);
    gate("one");
    CHECK(pthread_mutex_lock(&checked) == 0);
    is_done = 1;
    CHECK(pthread_cond_signal(&woken) == 0 && pthread_mutex_unlock(&checked) == 0 && pthread_join(thread, NULL) == 0);
}

static void *speak(void *unused) {
    gate("one");
    puts("after");
    return NULL;
}

static void speaker(void) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, speak, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

static void *use_mains_files(void *folder) {
    CHECK(printf("ri") == 2 && faccessat(*(int *)folder, "relapses", F_OK, 0) == 0);
    return NULL;
}

// The thread's calls are made in main's process.
static void errands(void) {
    pthread_t thread;
    int folder = open(".", O_RDONLY);
    CHECK(pthread_create(&thread, NULL, use_mains_files, &folder) == 0 && pthread_join(thread, NULL) == 0);
    gate("one");
    exit(puts("ght") < 0);
}

// Prints a megabyte at a time, and keeps the count in the length of a file.
static void flood(void) {
    static char text[1 << 20];
    memset(text, '\n', sizeof text);
    int count = open("count", O_WRONLY | O_CREAT | O_APPEND, 0644);
    fputs("at one\n", stderr);
    while (access("one", F_OK) != 0) {
        CHECK(fwrite(text, sizeof text, 1, stdout) == 1 && write(count, ".", 1) == 1);
        usleep(50000);
    }
}

// Takes a task unless another program has, in one of the usual ways.
static void claims(int (*claim)(void)) {
    // After a look, the log has all that is due before the program prints.
    CHECK(access("relapses", F_OK) == 0);
    // A look by way of /proc is not logged, so the claim is the first thing to wait for a warden that is stopped.
    fputs("at one\n", stderr);
    while (access("/proc/self/cwd/one", F_OK) != 0) usleep(10000);
    puts(claim() ? "lost" : "won");
    gate("two");
}

static int by_creation(void) { return open("claim", O_WRONLY | O_CREAT | O_EXCL, 0644) < 0; }
static int by_folder(void) { return mkdir("claim", 0755); }
static int by_rename(void) { return rename("task", "mine"); }
static int by_removal(void) { return unlink("task"); }

static void claim_file(void) { claims(by_creation); }
static void claim_folder(void) { claims(by_folder); }
static void claim_rename(void) { claims(by_rename); }
static void claim_removal(void) { claims(by_removal); }

// It keeps a copy of the name, as Python does.
static void status(void) {
    struct sockaddr_un address = {AF_UNIX};
    size_t length = stpcpy(address.sun_path + 1, getenv("LOCKCLOCK_STATUS")) - (char *)&address;
    gate("one");
    char first;
    int asker = socket(AF_UNIX, SOCK_STREAM, 0);
    CHECK(connect(asker, (struct sockaddr *)&address, length) == 0 && read(asker, &first, 1) == 1 && first == '{');
}

static void chatter(void) {
    for (int step = 0;; step++) printf("%d\n", step), fflush(stdout), usleep(1000);
}

static void *finish_volume(void *volume) {
    char start[2];
    ((char *)volume)[1] = 'b';
    CHECK(read(open("volume", O_RDONLY), start, 2) == 2 && memcmp(start, "ab", 2) == 0);
    ((char *)volume)[2] = 'c';
    CHECK(munmap(volume, 3) == 0);
    return NULL;
}

static void mapped_volume(void) {
    pthread_t thread;
    int file = open("volume", O_RDWR | O_CREAT, 0644);
    CHECK(ftruncate(file, 3) == 0);
    char *volume = mmap(NULL, 3, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    volume[0] = 'a';
    gate("one");
    CHECK(pthread_create(&thread, NULL, finish_volume, volume) == 0 && pthread_join(thread, NULL) == 0);
}

static volatile sig_atomic_t own_signals;

static void count_own_signal(int signal) { own_signals++; }

static void *check_id(void *first) {
    char name[64];
    CHECK(getpid() == *(pid_t *)first);
    sprintf(name, "/proc/%d/task/%d/status", getpid(), gettid());
    CHECK(access(name, R_OK) == 0);
    return NULL;
}

/* The id is the same as ever, and still names this process. */
static void own_id(void) {
    pid_t first = getpid(), child;
    pthread_t thread;
    signal(SIGUSR1, count_own_signal);
    gate("one");
    CHECK(gettid() == first && syscall(SYS_gettid) == first);
    check_id(&first);
    CHECK(kill(first, SIGUSR1) == 0 && raise(SIGUSR1) == 0 && tgkill(first, first, SIGUSR1) == 0 && own_signals == 3);
    CHECK(sched_getaffinity(first, sizeof(cpu_set_t), &(cpu_set_t){0}) == 0 && getpgid(first) == getpgrp());
    CHECK(pthread_create(&thread, NULL, check_id, &first) == 0 && pthread_join(thread, NULL) == 0);
    if ((child = fork()) == 0) _exit(getpid() == first);
    CHECK(waitpid(child, &first, 0) == child && first == 0);
}

static void *write_log(void *unused) {
    int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644);
    CHECK(flock(log, LOCK_EX) == 0 && lockf(log, F_LOCK, 0) == 0 && write(log, "\n", 1) == 1 && close(log) == 0);
    return unused;
}

static void locked_log(void) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, write_log, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

/* A child that is forked after going back knows its parent by the id that the parent gives. */
static void with_child(int asks_first) {
    pid_t first = asks_first ? getpid() : 0, child;
    char command[64];
    signal(SIGUSR1, count_own_signal);
    gate("one");
    pid_t parent = getpid();
    if ((child = fork()) == 0) _exit(getppid() != parent || kill(getppid(), SIGUSR1) != 0);
    CHECK(waitpid(child, &child, 0) > 0 && child == 0 && own_signals == 1);
    CHECK(setpgid(0, 0) == 0 && getpgrp() == parent && getpgid(parent) == parent);
    CHECK(kill(-parent, SIGUSR1) == 0 && own_signals == 2);
    sprintf(command, "test $PPID = %d", parent);
    CHECK(asks_first ? parent == first : system(command) == 0);
}

static void early_id(void) { with_child(1); }
static void late_id(void) { with_child(0); }

static sem_t poked;
static _Atomic pid_t helpers_id;

static void note_poke(int signal) { sem_post(&poked); }

static void *await_pokes(void *unused) {
    for (helpers_id = gettid();;) pause();
}

/* Does what libc's `pthread_kill` and `raise` do, but waits between reading the ids and using them. */
static void slow_poke(void) {
    pthread_t helper;
    CHECK(sem_init(&poked, 0, 0) == 0 && signal(SIGUSR1, note_poke) != SIG_ERR);
    CHECK(pthread_create(&helper, NULL, await_pokes, NULL) == 0);
    while (!helpers_id) usleep(1000);
    pid_t process = syscall(SYS_getpid);
    gate("one");
    CHECK(tgkill(process, process, SIGUSR1) == 0 && sem_trywait(&poked) == 0);
    CHECK(tgkill(process, helpers_id, SIGUSR1) == 0 && sem_wait(&poked) == 0);
}

static pthread_t receiver;

static void note_receiver(int signal) { receiver = pthread_self(), sem_post(&poked); }

static void *await_leave(void *leave) {
    while (sem_wait(leave) != 0) {}
    return NULL;
}

/* The first id goes to a thread, and then to a child. The process must be one that may choose the next id. */
static void id_dealt_again(void) {
    pid_t first = getpid(), child;
    pthread_t helper;
    sem_t leave;
    CHECK(sem_init(&poked, 0, 0) == 0 && sem_init(&leave, 0, 0) == 0 && signal(SIGUSR1, note_receiver) != SIG_ERR);
    gate("one");
    int last = open("/proc/sys/kernel/ns_last_pid", O_WRONLY);
    CHECK(dprintf(last, "%d", first - 1) > 0 && pthread_create(&helper, NULL, await_leave, &leave) == 0);
    CHECK(pthread_kill(helper, SIGUSR1) == 0 && sem_wait(&poked) == 0 && pthread_equal(receiver, helper));
    CHECK(raise(SIGUSR1) == 0 && sem_wait(&poked) == 0 && pthread_equal(receiver, pthread_self()));
    CHECK(sem_post(&leave) == 0 && pthread_join(helper, NULL) == 0);
    CHECK(lseek(last, 0, SEEK_SET) == 0 && dprintf(last, "%d", first - 1) > 0 && (child = fork()) >= 0);
    while (child == 0) pause();
    CHECK(kill(child, SIGTERM) == 0 && waitpid(child, NULL, 0) == child);
}

/* Removes a folder as Python's `rmtree` does. Gate one comes before it is opened, or after. */
static void remove_folder(int opens_first) {
    struct stat named, opened, again;
    CHECK(mkdir("step", 0777) == 0 && lstat("step", &named) == 0);
    int folder = opens_first ? open("step", O_RDONLY) : -1, ends[2];
    gate("one");
    // One end of a pipe puts later checkpoints off.
    CHECK(pipe(ends) == 0 && close(ends[1]) == 0);
    if (!opens_first) folder = open("step", O_RDONLY);
    CHECK(fstat(folder, &opened) == 0 && opened.st_dev == named.st_dev && opened.st_ino == named.st_ino);
    CHECK(stat("step", &again) == 0 && fstat(folder, &opened) == 0 && opened.st_ino == again.st_ino);
    CHECK(rmdir("step") == 0);
    gate("two");
}

static void *remove_opened_folder(void *unused) { return remove_folder(1), NULL; }
static void named_folder(void) { remove_folder(0); }

static void opened_folder(void) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, remove_opened_folder, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

/* Each child has SIGTERM before it has run. */
static void hasty_kills(void) {
    gate("one");
    for (int turn = 0, status; turn < 100; turn++) {
        pid_t child = fork();
        while (child == 0) pause();
        CHECK(child > 0 && kill(child, SIGTERM) == 0 && waitpid(child, &status, 0) == child && status == SIGTERM);
    }
}

static void password(void) {
    char typed[8] = "";
    int terminal = open("/dev/tty", O_RDONLY);
    fputs("Password:\n", stderr);
    CHECK(read(terminal, typed, 7) == 7 && strcmp(typed, "secret\n") == 0 && close(terminal) == 0);
    fputs("Name:\n", stderr);
    CHECK(fgets(typed, sizeof typed, stdin) && strcmp(typed, "me\n") == 0);
}

/* Has a file locked from gate one to gate two, as jobs do that share a list of work. */
static void with_lock(int (*try_lock)(int)) {
    int file = open("shot", O_RDWR);
    gate("one");
    CHECK(lseek(file, 5, SEEK_SET) == 5 && try_lock(file) == 0);
    gate("two");
}

static int try_whole(int file) { return flock(file, LOCK_EX | LOCK_NB); }
static int try_bytes(int file) { return lockf(file, F_TLOCK, 3); }
static void whole_lock(void) { with_lock(try_whole); }
static void record_lock(void) { with_lock(try_bytes); }

static pthread_mutex_t books = PTHREAD_MUTEX_INITIALIZER;
static volatile int debit;

// The post saves the section so far.
static void *end_in_section(void *posted) {
    CHECK(pthread_mutex_lock(&books) == 0);
    debit = 5;
    CHECK(sem_post(posted) == 0);
    return gate("one"), NULL;
}

static void half_section(void) {
    static sem_t posted;
    pthread_t thread;
    CHECK(sem_init(&posted, 0, 0) == 0 && pthread_create(&thread, NULL, end_in_section, &posted) == 0);
    CHECK(pthread_join(thread, NULL) == 0);
    CHECK(pthread_mutex_timedlock(&books, &(struct timespec){time(NULL) + 2}) == ETIMEDOUT);
}

static void reader(void) {
    fputs("at one\n", stderr);
    while (getchar() != EOF) {}
}

int main(int argc, char **argv) {
#define SCENE(name) {#name, name}
    const struct {
        const char *name;
        void (*play)(void);
    } scenes[] = {
        SCENE(plain),        SCENE(background),     SCENE(listener),     SCENE(queue),         SCENE(device),
        SCENE(asynchronous), SCENE(unheard_of),     SCENE(semaphore),    SCENE(long_calls),    SCENE(locales),
        SCENE(signal_thread), SCENE(pending_signal), SCENE(sealed_mapping), SCENE(vast_mappings),
        SCENE(raised_stack), SCENE(reader), SCENE(locked_folder), SCENE(descriptors), SCENE(processor_time),
        SCENE(alarms), SCENE(idle_helper), SCENE(speaker), SCENE(flood), SCENE(errands), SCENE(late_fork),
        SCENE(fork_after_jump), SCENE(claim_file), SCENE(claim_folder), SCENE(claim_rename), SCENE(claim_removal),
        SCENE(locked_log), SCENE(status), SCENE(chatter), SCENE(expired_timer), SCENE(left_join), SCENE(own_id), SCENE(mapped_volume),
        SCENE(whole_lock), SCENE(record_lock), SCENE(early_id), SCENE(late_id), SCENE(slow_poke), SCENE(id_dealt_again),
        SCENE(named_folder), SCENE(opened_folder), SCENE(hasty_kills), SCENE(password), SCENE(half_section),
    };
    for (size_t index = 0; argc == 2 && index < sizeof scenes / sizeof *scenes; index++)
        if (strcmp(argv[1], scenes[index].name) == 0) return scenes[index].play(), puts("right") < 0;
    return 2;
}
