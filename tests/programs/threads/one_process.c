/* What `main` has set up or been given is the same to its threads. The argument names one story. */
#include "common.h"
#include <dlfcn.h>
#include <fcntl.h>
#include <grp.h>
#include <locale.h>
#include <netdb.h>
#include <obstack.h>
#include <pwd.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/select.h>
#include <sys/sem.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/times.h>
#include <sys/wait.h>

enum { HOUR = 3600, WORDS = 4096, ROUNDS = 10 };

static timer_t timer;
static pthread_barrier_t barrier;

static void *call_off(void *unused) {
    struct itimerspec left;
    CHECK(alarm(0) > HOUR / 2);
    CHECK(timer_settime(timer, 0, &(struct itimerspec){0}, &left) == 0 && left.it_value.tv_sec > HOUR / 2);
    CHECK(timer_create(CLOCK_MONOTONIC, NULL, &timer) == 0);
    CHECK(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_sec = 4 * HOUR}, NULL) == 0 && alarm(4 * HOUR) == 0);
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    return unused;
}

static void timers(void) {
    struct itimerspec left;
    struct itimerval interval;
    CHECK(alarm(HOUR) == 0 && timer_create(CLOCK_MONOTONIC, NULL, &timer) == 0);
    CHECK(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_sec = HOUR}, NULL) == 0);
    pthread_t thread = start(call_off, NULL);
    pthread_barrier_wait(&barrier);
    CHECK(timer_gettime(timer, &left) == 0 && left.it_value.tv_sec > 2 * HOUR && timer_delete(timer) == 0);
    CHECK(getitimer(ITIMER_REAL, &interval) == 0 && interval.it_value.tv_sec > 2 * HOUR);
    pthread_barrier_wait(&barrier);
    finish(thread);
    CHECK(alarm(0) > 2 * HOUR);
}

/* Both timers are main's. They are set to tick every PERIOD since five periods ago, and a little. */
static void *set_late(void *file) {
    enum { PERIOD = 20 };
    struct itimerspec times = {.it_interval.tv_sec = PERIOD}, left;
    struct timespec now;
    uint64_t ticks;
    CHECK(clock_gettime(CLOCK_MONOTONIC, &now) == 0);
    long missed = now.tv_sec > 6 * PERIOD ? 5 : 0;
    times.it_value.tv_sec = now.tv_sec - missed * PERIOD - 2;
    CHECK(timerfd_settime((long)file, TFD_TIMER_ABSTIME, &times, NULL) == 0 && timer_settime(timer, TIMER_ABSTIME, &times, NULL) == 0);
    CHECK(read((long)file, &ticks, sizeof ticks) > 0 && ticks > (uint64_t)missed);
    CHECK(timer_gettime(timer, &left) == 0 && left.it_value.tv_sec < PERIOD - 1);
    return NULL;
}

static void late_timers(void) {
    CHECK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_NONE}, &timer) == 0);
    finish(start(set_late, (void *)(long)timerfd_create(CLOCK_MONOTONIC, 0)));
}

static void *burn(void *waits) {
    for (struct timespec used = {0}; used.tv_nsec < 400000000 && !used.tv_sec;) clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    if (waits) pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    return NULL;
}

static void processor_time(void) {
    struct rusage usage;
    struct tms ticks;
    finish(start(burn, NULL));
    pthread_t living = start(burn, &barrier);
    pthread_barrier_wait(&barrier);
    CHECK(clock() >= 0.8 * CLOCKS_PER_SEC && getrusage(RUSAGE_SELF, &usage) == 0 && times(&ticks) != -1);
    timeradd(&usage.ru_utime, &usage.ru_stime, &usage.ru_utime);
    CHECK((usage.ru_utime.tv_sec > 0 || usage.ru_utime.tv_usec > 700000) && ticks.tms_utime + ticks.tms_stime > 70);
    pthread_barrier_wait(&barrier);
    finish(living);
}

static void *fill_a_deep_stack(void *unused) {
    volatile char deep[40 << 20];
    for (size_t at = 0; at < sizeof deep; at += 4096) deep[sizeof deep - 1 - at] = 1;
    return unused;
}

static void *keep_to_limits(void *unused) {
    struct rlimit limit;
    sigset_t blocked;
    CHECK(pthread_sigmask(SIG_BLOCK, NULL, &blocked) == 0 && sigismember(&blocked, SIGINT));
    CHECK(getrlimit(RLIMIT_CPU, &limit) == 0 && limit.rlim_cur == HOUR);
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    CHECK(getrlimit(RLIMIT_CPU, &limit) == 0 && limit.rlim_cur == HOUR / 2);
    return finish(start(fill_a_deep_stack, unused));
}

static void limits(void) {
    pthread_attr_t attributes;
    pthread_t thread;
    sigset_t all;
    CHECK(pthread_attr_init(&attributes) == 0 && pthread_attr_setstacksize(&attributes, 64 << 20) == 0 && sigfillset(&all) == 0);
    CHECK(pthread_setattr_default_np(&attributes) == 0 && pthread_attr_setsigmask_np(&attributes, &all) == 0);
    CHECK(setrlimit(RLIMIT_CPU, &(struct rlimit){HOUR, HOUR}) == 0 && pthread_create(&thread, &attributes, keep_to_limits, NULL) == 0);
    pthread_barrier_wait(&barrier);
    CHECK(setrlimit(RLIMIT_CPU, &(struct rlimit){HOUR / 2, HOUR}) == 0);
    pthread_barrier_wait(&barrier);
    finish(thread);
}

static void generators(void) {
    static long first[32], second[32];
    srandom(7);
    char *programs = initstate(1, (char *)first, sizeof first);
    CHECK(initstate(2, (char *)second, sizeof second) == (char *)first && setstate((char *)first) == (char *)second);
    printf("%ld\n", random());
    setstate(programs);
    lcong48((unsigned short[]){1, 2, 3, 4, 5, 6, 7});
    printf("%ld %ld\n", random(), lrand48());
    srand48(3);
    printf("%ld\n", lrand48());
}

static struct { struct passwd *user; struct group *group; struct lconv *numbers; struct tm *time, own; char *texts[2]; } given;

static void *print_results(void *unused) {
    if (given.user) puts(given.user->pw_name);
    if (given.group) printf("%s %d\n", given.group->gr_name, !given.group->gr_mem[0]);
    printf("%s %s %s %s %s\n", given.numbers->decimal_point, given.time->tm_zone, given.own.tm_zone, given.texts[0], given.texts[1]);
    return unused;
}

static void results(void) {
    int point, sign;
    setenv("TZ", "CET-1CEST", 1), setlocale(LC_ALL, "C.UTF-8");
    given.user = getpwuid(0), given.group = getgrgid(0), given.numbers = localeconv();
    given.time = localtime(&(time_t){1720000000}), localtime_r(&(time_t){1700000000}, &given.own);
    given.texts[0] = ecvt(3.14159265, 8, &point, &sign), given.texts[1] = l64a(4095);
    finish(start(print_results, NULL));
}

static void *start_tool(void *unused) {
    if (fork() == 0) _exit(execl("/bin/true", "true", NULL));
    return unused;
}

static void any_child(void) {
    FILE *filter = popen("cat", "we");
    finish(start(start_tool, NULL));
    CHECK(wait(NULL) > 0 && waitpid(-1, NULL, WNOHANG) == 0 && pclose(filter) == 0 && wait(NULL) == -1 && errno == ECHILD);
}

static long buffer[WORDS];
static char names[2][32];
static int set;

/* Two threads take turns by named semaphores, or by those of System V. */
static void *take_turns(void *number) {
    long me = (long)number;
    sem_t *own = sem_open(names[me], O_CREAT, 0600, 0), *others = sem_open(names[!me], O_CREAT, 0600, 0);
    for (long turn = me; turn < 4 * ROUNDS; turn += 2) {
        if (turn > 0) CHECK((turn <= 2 * ROUNDS ? sem_wait(own) : semop(set, &(struct sembuf){me, -1, 0}, 1)) == 0);
        for (int i = 0; i < WORDS; i++) CHECK(buffer[i]++ == turn);
        CHECK((turn < 2 * ROUNDS ? sem_post(others) : semop(set, &(struct sembuf){!me, 1, 0}, 1)) == 0);
    }
    return sem_unlink(names[me]), NULL;
}

static void named_semaphores(void) {
    for (int i = 0; i < 2; i++) sprintf(names[i], "/turns-%d-%d", getpid(), i);
    CHECK((set = semget(IPC_PRIVATE, 2, 0600)) >= 0);
    pthread_t other = start(take_turns, (void *)1);
    take_turns(NULL);
    finish(other);
    CHECK(semctl(set, 0, IPC_RMID) == 0);
}

static int ends[2];

static void *ask_about(void *function) {
    Dl_info place;
    fd_set wanted;
    struct timeval left = {0, 20000};
    FD_ZERO(&wanted);
    FD_SET(ends[0], &wanted);
    CHECK(dladdr(function, &place) && select(ends[0] + 1, &wanted, NULL, NULL, &left) == 0 && left.tv_usec == 0);
    return NULL;
}

static void small_calls(void) {
    CHECK(pipe(ends) == 0);
    finish(start(ask_about, dlsym(dlopen("libresolv.so.2", RTLD_NOW), "ns_get16")));
}

#define obstack_chunk_alloc malloc
#define obstack_chunk_free free

static struct addrinfo *addresses;

static void *print_and_free(void *text) {
    printf("%s %s %d\n", (char *)text, addresses->ai_canonname, addresses->ai_addr->sa_family);
    return freeaddrinfo(addresses), NULL;
}

static void allocations(void) {
    static struct obstack pool;
    CHECK(obstack_init(&pool) && getaddrinfo("127.0.0.1", "80", &(struct addrinfo){.ai_flags = AI_CANONNAME}, &addresses) == 0);
    finish(start(print_and_free, obstack_copy0(&pool, "text", 4)));
}

static sem_t told;

static void tell(int signal) { sem_post(&told); }

static void *await_a_signal(void *unused) {
    pthread_barrier_wait(&barrier);
    while (sem_wait(&told)) continue;
    return puts("the handler ran"), unused;
}

/* The signal is sent to the whole program, and `main` does not take it. */
static void stray_signal(int stays) {
    sigset_t wanted;
    CHECK(sem_init(&told, 0, 0) == 0 && signal(SIGALRM, tell) != SIG_ERR && sigemptyset(&wanted) == 0 && sigaddset(&wanted, SIGALRM) == 0);
    pthread_t thread = start(await_a_signal, NULL);
    pthread_barrier_wait(&barrier);
    if (!stays) alarm(1), pthread_exit(NULL);
    CHECK(pthread_sigmask(SIG_BLOCK, &wanted, NULL) == 0 && alarm(1) == 0);
    finish(thread);
}

static void blocked_signal(void) { stray_signal(1); }

static void late_signal(void) { stray_signal(0); }

static volatile sig_atomic_t has_come;

static void note(int signal) { has_come = 1; }

static void *stay_idle(void *unused) {
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    return unused;
}

/* `main` keeps the signal out of one step, and must know of it afterwards. */
static void put_off_signal(void) {
    sigset_t wanted;
    CHECK(signal(SIGALRM, note) != SIG_ERR && sigemptyset(&wanted) == 0 && sigaddset(&wanted, SIGALRM) == 0);
    pthread_t thread = start(stay_idle, NULL);
    pthread_barrier_wait(&barrier);
    CHECK(pthread_sigmask(SIG_BLOCK, &wanted, NULL) == 0 && alarm(1) == 0 && sleep(3) == 0);
    CHECK(pthread_sigmask(SIG_UNBLOCK, &wanted, NULL) == 0 && has_come);
    pthread_barrier_wait(&barrier);
    finish(thread);
}

static void *claim_a_file(void *unused) {
    CHECK(close(STDIN_FILENO) == 0 && !fopen("claimed", "wx") && errno == EEXIST);
    return unused;
}

static void claimed_file(void) {
    CHECK(fclose(fopen("claimed", "w")) == 0);
    finish(start(claim_a_file, NULL));
}

static void *read_signals(void *wanted) {
    struct signalfd_siginfo taken;
    int file = signalfd(-1, wanted, 0);
    pthread_barrier_wait(&barrier);
    for (int i = 0; i < 2; i++) {
        CHECK(read(file, &taken, sizeof taken) > 0);
        printf("signal %d\n", taken.ssi_signo);
    }
    return NULL;
}

static void signal_file(void) {
    sigset_t wanted;
    CHECK(sigemptyset(&wanted) == 0 && sigaddset(&wanted, SIGALRM) == 0 && sigaddset(&wanted, SIGUSR1) == 0);
    CHECK(pthread_sigmask(SIG_BLOCK, &wanted, NULL) == 0);
    pthread_t reader = start(read_signals, &wanted);
    pthread_barrier_wait(&barrier);
    CHECK(kill(getpid(), SIGUSR1) == 0 && alarm(1) == 0);
    finish(reader);
}

static void waiting_child(void) {
    CHECK(mkfifo("pipe", 0600) == 0);
    if (fork() == 0) _exit(open("pipe", O_RDONLY) < 0 || execl("/bin/true", "true", NULL));
    CHECK(open("pipe", O_WRONLY) >= 0);
}

static void own_root(void) {
    CHECK(chroot(".") == 0);
    finish(start(start_tool, NULL));
}

int main(int count, char **arguments) {
#define STORY(name) (!strcmp(arguments[1], #name) ? name() : (void)0)
    CHECK(count == 2 && pthread_barrier_init(&barrier, NULL, 2) == 0);
    STORY(timers), STORY(processor_time), STORY(limits), STORY(generators), STORY(results), STORY(any_child);
    STORY(named_semaphores), STORY(small_calls), STORY(own_root), STORY(allocations), STORY(blocked_signal);
    STORY(late_signal), STORY(waiting_child), STORY(signal_file), STORY(late_timers);
    STORY(put_off_signal), STORY(claimed_file);
}
