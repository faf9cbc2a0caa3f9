/* What a thread's death must leave alone, and what it must not. The argument names a story. */
#include "common.h"
#include <fcntl.h>
#include <linux/futex.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/syscall.h>

enum { HALF = 8 << 20 };
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t barrier;
static sem_t done;
static char *volatile mapping;

static void *die(void *unused) { return raise(SIGKILL), unused; }

static void *meet(void *unused) {
    long result = pthread_barrier_wait(&barrier);
    sem_post(&done);
    return (void *)(result > 0 ? result : 0);
}

/* The last member comes later than a broken barrier waits. */
static void late_member(void) {
    CHECK(pthread_join(start(die, NULL), NULL) == EOWNERDEAD);
    pthread_barrier_init(&barrier, NULL, 3);
    pthread_t first = start(meet, NULL);
    sleep(7);
    pthread_t last = start(meet, NULL);
    CHECK(!meet(NULL) && !finish(first) && !finish(last));
}

static void *wait_and_meet(void *argument) {
    struct timespec deadline = after_ms(CLOCK_REALTIME, 9000);
    CHECK(sem_timedwait(&done, &deadline) && errno == ETIMEDOUT);
    return meet(argument);
}

/* All are blocked for that long, but one with a deadline. */
static void member_in_timed_wait(void) {
    CHECK(pthread_join(start(die, NULL), NULL) == EOWNERDEAD);
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t slow = start(wait_and_meet, NULL), quick = start(meet, NULL);
    CHECK(!finish(slow) && !finish(quick));
}

static void member_never_came(int is_timed) {
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t survivor = start(meet, NULL);
    start(die, NULL);
    struct timespec deadline = after_ms(CLOCK_REALTIME, 100000);
    void *result;
    if (!is_timed) sem_wait(&done);
    CHECK(pthread_timedjoin_np(survivor, &result, &deadline) == 0);
    CHECK(result == (void *)EOWNERDEAD);
}

static void member_never_came_while_main_keeps_watch(void) {
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t survivor = start(meet, NULL);
    start(die, NULL);
    void *result;
    for (struct timespec deadline = {}; pthread_timedjoin_np(survivor, &result, &deadline);) deadline = after_ms(CLOCK_REALTIME, 200);
    CHECK(result == (void *)EOWNERDEAD);
}

static void member_of_a_new_team_never_came(void) {
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t first = start(meet, NULL);
    CHECK(!meet(NULL) && !finish(first));
    sem_wait(&done), sem_wait(&done);
    pthread_t survivor = start(meet, NULL);
    start(die, NULL);
    sem_wait(&done);
    CHECK(finish(survivor) == (void *)EOWNERDEAD);
}

static void *end_holding(void *unused) { return pthread_mutex_lock(&mutex), unused; }

static void *repair_and_die(void *unlocks) {
    CHECK(pthread_mutex_lock(&mutex) == EOWNERDEAD && !pthread_mutex_consistent(&mutex));
    if (unlocks) pthread_mutex_unlock(&mutex);
    return die(NULL);
}

static void lost_repair(void) {
    pthread_mutexattr_t robust;
    pthread_mutexattr_init(&robust), pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&mutex, &robust);
    for (int round = 0; round < 2; round++) {
        finish(start(end_holding, NULL));
        pthread_join(start(repair_and_die, NULL), NULL);
        pthread_join(start(repair_and_die, &mutex), NULL);
    }
    CHECK(!pthread_mutex_lock(&mutex));
}

static void *meet_twice(void *unused) { return meet(unused) ?: meet(unused); }

static void member_keeps_watch(void) {
    CHECK(pthread_join(start(die, NULL), NULL) == EOWNERDEAD);
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_t other = start(meet_twice, NULL);
    CHECK(!meet(NULL));
    struct timespec deadline = after_ms(CLOCK_REALTIME, 1000);
    CHECK(pthread_timedjoin_np(other, NULL, &deadline) == ETIMEDOUT);
    CHECK(!meet(NULL) && !finish(other));
}

struct account {
    pthread_mutex_t mutex;
    long balance, draft;
};

static void *audit(void *argument) {
    struct account *account = argument;
    pthread_mutex_lock(&mutex);
    pthread_mutex_lock(&account->mutex);
    CHECK(account->balance == 1000 && account->draft == 1);
    return sem_post(&done), NULL;
}

static void *start_auditor_and_die(void *unused) {
    struct account account = {PTHREAD_MUTEX_INITIALIZER, .draft = 1};
    pthread_mutex_lock(&account.mutex);
    account.balance = 1000;
    pthread_mutex_unlock(&account.mutex);
    pthread_mutex_lock(&mutex);
    account.draft = 2;
    start(audit, &account);
    return die(unused);
}

static void *unmap_and_die(void *unused) {
    pthread_mutex_lock(&mutex);
    munmap(mapping, HALF);
    return die(unused);
}

static void half_unmapped(void) {
    mapping = strcpy(mmap(NULL, 2 * HALF, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), "first");
    CHECK(pthread_join(start(unmap_and_die, NULL), NULL) == EOWNERDEAD);
    munmap(mapping + HALF, HALF);
    munmap(mmap(NULL, HALF, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), HALF);
    CHECK(!strcmp(mapping, "first"));
}

static void *sync_and_die(void *unused) {
    pthread_mutex_lock(&mutex);
    mapping[0] = 'x';
    msync(mapping, 1, MS_SYNC);
    return die(unused);
}

/* An executable mapping is the kernel's own, so a look at it writes nothing back. */
static void half_synced(void) {
    int file = open("bank.txt", O_RDWR | O_CREAT | O_TRUNC, 0600);
    CHECK(write(file, "1", 1) == 1);
    volatile char *on_disk = mmap(NULL, 1, PROT_READ | PROT_EXEC, MAP_PRIVATE, file, 0);
    mapping = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    CHECK(pthread_join(start(sync_and_die, NULL), NULL) == EOWNERDEAD);
    CHECK(mapping[0] == '1' && on_disk[0] == '1');
}

static void *take_word(void *dies) {
    static int word;
    while (__atomic_exchange_n(&word, 1, __ATOMIC_ACQUIRE)) syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 1, NULL);
    return dies ? die(NULL) : NULL;
}

static int is_registered, runs;

static void count_run(void) { runs++; }
static void judge_runs(void) { _exit(runs != 1); }

static void *register_once(void *dies_within) {
    pthread_mutex_lock(&mutex);
    if (!is_registered) is_registered = !atexit(count_run) && !at_quick_exit(count_run);
    if (!dies_within) pthread_mutex_unlock(&mutex);
    return die(NULL);
}

static void registered_twice(void (*end)(int)) {
    atexit(judge_runs), at_quick_exit(judge_runs);
    pthread_join(start(register_once, &runs), NULL);
    pthread_join(start(register_once, NULL), NULL);
    end(1);
}

static void ring(int signal) { sem_post(&done); }
static void *wind_up_and_die(void *unused) { return signal(SIGALRM, ring), alarm(1), die(unused); }

static void *listen_for_alarm(void *mask) {
    pthread_sigmask(SIG_UNBLOCK, mask, NULL);
    signal(SIGALRM, ring), alarm(1);
    while (sem_wait(&done)) {}
    return NULL;
}

/* The second is for a thread, since `main` has blocked it. */
static void alarms(void) {
    pthread_join(start(wind_up_and_die, NULL), NULL);
    while (sem_wait(&done)) {}
    sigset_t mask;
    sigemptyset(&mask), sigaddset(&mask, SIGALRM), pthread_sigmask(SIG_BLOCK, &mask, NULL);
    finish(start(listen_for_alarm, &mask));
}

int main(int count, char **arguments) {
    CHECK(count == 2);
    handle_deaths();
    if (!strcmp(arguments[1], "late-member")) late_member();
    else if (!strcmp(arguments[1], "timed-member")) member_in_timed_wait();
    else if (!strcmp(arguments[1], "never-came")) member_never_came(0);
    else if (!strcmp(arguments[1], "never-came-timed")) member_never_came(1);
    else if (!strcmp(arguments[1], "never-came-watched")) member_never_came_while_main_keeps_watch();
    else if (!strcmp(arguments[1], "new-team")) member_of_a_new_team_never_came();
    else if (!strcmp(arguments[1], "keeps-watch")) member_keeps_watch();
    else if (!strcmp(arguments[1], "first-child")) start(start_auditor_and_die, NULL), sem_wait(&done);
    else if (!strcmp(arguments[1], "half-unmapped")) half_unmapped();
    else if (!strcmp(arguments[1], "half-synced")) half_synced();
    else if (!strcmp(arguments[1], "exit")) registered_twice(exit);
    else if (!strcmp(arguments[1], "quick-exit")) registered_twice(quick_exit);
    else if (!strcmp(arguments[1], "lost-repair")) lost_repair();
    else if (!strcmp(arguments[1], "alarm")) alarms();
    else if (!strcmp(arguments[1], "futex")) pthread_join(start(take_word, arguments), NULL), take_word(NULL);
    else CHECK(!"a story");
    return 0;
}
