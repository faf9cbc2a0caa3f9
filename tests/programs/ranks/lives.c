/* How ranks begin and end. */
#include "check.h"
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

enum { RETURNS, EXITS, EXITS_AT_ONCE, WRITES_IN_HANDLER, HOLDS_A_MUTEX, WAYS };

static struct { pthread_mutex_t mutex; int farewells[WAYS], unsaved; } *last;

static void write_late(void) {
    if (last && rank == WRITES_IN_HANDLER) last->farewells[rank] = 1;
}

/* Registered before the process joins its job, and so run after anything that the runtime registers. */
__attribute__((constructor)) static void register_early(void) { atexit(write_late); }

/* One more rank than there are ways to go stays behind, and finds what each wrote last. */
static void exits_publish(void) {
    last = region("last", sizeof *last);
    BARRIER();
    if (rank < WAYS && rank != WRITES_IN_HANDLER) last->farewells[rank] = 1;
    if (rank == EXITS || rank == EXITS_AT_ONCE) puts("ok");
    if (rank == EXITS) exit(0);
    if (rank == EXITS_AT_ONCE) fflush(stdout), _exit(0);
    if (rank == HOLDS_A_MUTEX) {
        OK(pthread_mutex_lock(&last->mutex));
        last->unsaved = 1;
    }
    if (rank < WAYS) return;
    BARRIER();
    for (int way = 0; way < WAYS; way++) EQUAL(last->farewells[way], 1);
    OK(pthread_mutex_lock(&last->mutex));
    EQUAL(last->unsaved, 0);
    OK(pthread_mutex_unlock(&last->mutex));
}

static void one_fails(void) {
    if (rank == 1) exit(size);
    BARRIER();
}

static struct { pthread_mutex_t mutex; pthread_cond_t never; long served, is_waiting, last_word; } *queue;

/* Its sections leave the rank a private copy of the page. */
static void serve(void) {
    queue = region("queue", sizeof *queue);
    for (int i = 0; i < 20 && rank == 1; i++) OK(pthread_mutex_lock(&queue->mutex)), queue->served++, OK(pthread_mutex_unlock(&queue->mutex));
}

static void quit(int signal) {
    queue->last_word = 7;
    if (size == 2) execl("/bin/echo", "echo", "ok", NULL);
    (size ? quick_exit : _exit)(write(1, "ok\n", 3) != 3);
}

static void *wait_for_ever(void *unused) {
    OK(pthread_mutex_lock(&queue->mutex));
    for (queue->is_waiting = getpid();;) OK(pthread_cond_wait(&queue->never, &queue->mutex));
}

/* Returns when rank 1 is in its wait, with its process's id. */
static long await_waiter(void) {
    long waiter = 0;
    for (; !waiter; usleep(10000)) OK(pthread_mutex_lock(&queue->mutex)), waiter = queue->is_waiting, OK(pthread_mutex_unlock(&queue->mutex));
    usleep(200000);
    return waiter;
}

static void a_handler_exits_in_a_wait(void) {
    serve();
    if (rank == 1) signal(SIGUSR1, quit), wait_for_ever(NULL);
    OK(kill(await_waiter(), SIGUSR1));
    BARRIER();
    EQUAL(queue->last_word, 7);
}

static void one_is_killed_in_a_section(void) {
    serve();
    if (rank == 1) OK(pthread_mutex_lock(&queue->mutex)), queue->served = 0, raise(SIGKILL);
    EQUAL(lockclock_barrier(), EOWNERDEAD);
    CHECK(!lockclock_alive(1));
    OK(pthread_mutex_lock(&queue->mutex));
    EQUAL(queue->served, 20);
    OK(pthread_mutex_unlock(&queue->mutex));
}

/* With a size it maps something in the region's place, which must stop it. */
static void unmapping_loses_nothing(void) {
    serve();
    if (rank == 1) {
        queue->last_word = 7;
        if (size == 1) mmap(queue, PAGE, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (size == 2) mremap(queue, PAGE, 2 * PAGE, MREMAP_MAYMOVE);
        OK(munmap(queue, sizeof *queue));
    }
    BARRIER();
    if (rank == 0) EQUAL(queue->served, 20), EQUAL(queue->last_word, 7);
}

/* As a container's filter does. */
__attribute__((constructor)) static void forbid_userfaultfd(int argc, char **argv) {
    if (argc < 2 || strcmp(argv[1], "need_no_userfaultfd")) return;
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_userfaultfd, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    OK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    OK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof rules / sizeof *rules, rules}));
}

static void need_no_userfaultfd(void) {
    int *numbers = region("numbers", ranks * sizeof *numbers);
    numbers[rank] = rank;
    BARRIER();
    for (int other = 0; other < ranks; other++) EQUAL(numbers[other], other);
}

static struct {
    pthread_mutex_t outer, inner, robust, untouched;
    pthread_rwlock_t table;
    pthread_spinlock_t spin;
    long debit, credit, visits;
} *books;

static void open_books(void) {
    books = region("books", sizeof *books);
    pthread_mutexattr_t robust;
    OK(pthread_mutexattr_init(&robust)), OK(pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST));
    if (rank == 0) OK(pthread_mutex_init(&books->robust, &robust));
    BARRIER();
}

static void count_visit(void) { __atomic_fetch_add(&books->visits, 1, __ATOMIC_SEQ_CST); }

/* With a size rank 0 waits for such a lock, which must stop it. */
static void an_exit_after_part_of_a_section_is_saved_leaves_its_locks_locked(void) {
    open_books();
    if (rank == 1) {
        OK(pthread_mutex_lock(&books->outer)), OK(pthread_mutex_lock(&books->robust)), OK(pthread_rwlock_wrlock(&books->table));
        OK(pthread_spin_lock(&books->spin)), OK(pthread_mutex_lock(&books->inner));
        books->debit = 5, count_visit();
        OK(pthread_mutex_lock(&books->untouched));
        books->credit = 1;
        return;
    }
    BARRIER();
    if (size) pthread_mutex_lock(&books->outer), exit(0);
    EQUAL(pthread_mutex_trylock(&books->outer), EBUSY);
    EQUAL(pthread_mutex_timedlock(&books->inner, &(struct timespec){0}), ETIMEDOUT);
    EQUAL(pthread_rwlock_tryrdlock(&books->table), EBUSY);
    EQUAL(pthread_rwlock_trywrlock(&books->table), EBUSY);
    EQUAL(pthread_spin_trylock(&books->spin), EBUSY);
    OK(pthread_mutex_lock(&books->untouched));
    EQUAL(books->credit, 0);
    OK(pthread_mutex_unlock(&books->untouched));
    EQUAL(pthread_mutex_lock(&books->robust), EOWNERDEAD);
    OK(pthread_mutex_consistent(&books->robust)), OK(pthread_mutex_unlock(&books->robust));
    OK(pthread_mutex_lock(&books->robust)), OK(pthread_mutex_unlock(&books->robust));
    OK(pthread_mutex_init(&books->outer, NULL)), OK(pthread_mutex_lock(&books->outer)), OK(pthread_mutex_unlock(&books->outer));
    OK(pthread_spin_init(&books->spin, 1)), OK(pthread_spin_lock(&books->spin)), OK(pthread_spin_unlock(&books->spin));
    OK(pthread_rwlock_init(&books->table, NULL)), OK(pthread_rwlock_rdlock(&books->table)), OK(pthread_rwlock_unlock(&books->table));
}

static struct { _Alignas(PAGE) pthread_mutex_t mutex; int ticks; } *clocks;

static void tick_on(int signal) {
    static int ticks;
    clocks[rank].ticks = ++ticks;
    if (ticks < 200) ualarm(300, 0);
}

static void a_handlers_stores_are_discarded_with_the_section_that_an_exit_ends(void) {
    clocks = region("clocks", ranks * sizeof *clocks);
    if (rank) {
        signal(SIGALRM, tick_on);
        OK(pthread_mutex_lock(&clocks[rank].mutex));
        return tick_on(0);
    }
    BARRIER();
    for (int other = 1; other < ranks; other++) {
        while (lockclock_alive(other)) usleep(1000);
        OK(pthread_mutex_lock(&clocks[other].mutex));
        EQUAL(clocks[other].ticks, 0);
        OK(pthread_mutex_unlock(&clocks[other].mutex));
    }
}

static volatile int transfers;

static void *transfer_for_ever(void *unused) {
    for (;; transfers++) {
        OK(pthread_mutex_lock(&books->outer));
        books->debit++, count_visit(), books->credit++;
        OK(pthread_mutex_unlock(&books->outer));
    }
    return unused;
}

static void an_exit_lets_another_thread_finish_a_section_that_is_saved_in_part(void) {
    pthread_t thread;
    open_books();
    if (rank > 0) {
        OK(pthread_create(&thread, NULL, transfer_for_ever, NULL));
        while (transfers < 2 * rank) usleep(100);
        usleep(700 * rank);
        return;
    }
    BARRIER();
    OK(pthread_mutex_lock(&books->outer));
    EQUAL(books->debit, books->credit);
    OK(pthread_mutex_unlock(&books->outer));
}

static void an_exit_after_part_of_a_readers_section_is_saved_keeps_writers_out(void) {
    open_books();
    if (rank == 1) {
        OK(pthread_rwlock_rdlock(&books->table));
        books->debit = 5, count_visit(), books->credit = 5;
        return;
    }
    BARRIER();
    EQUAL(pthread_rwlock_trywrlock(&books->table), EBUSY);
    EQUAL(pthread_rwlock_timedwrlock(&books->table, &(struct timespec){0}), ETIMEDOUT);
    OK(pthread_rwlock_rdlock(&books->table)), OK(pthread_rwlock_unlock(&books->table));
    OK(pthread_rwlock_init(&books->table, NULL)), OK(pthread_rwlock_rdlock(&books->table)), OK(pthread_rwlock_unlock(&books->table));
    OK(pthread_rwlock_wrlock(&books->table)), OK(pthread_rwlock_unlock(&books->table));
}

static void an_exit_saves_the_rest_of_a_section_that_has_counted(void) {
    open_books();
    if (rank == 1) {
        OK(pthread_mutex_lock(&books->outer));
        count_visit(), count_visit(), books->debit = 5;
        return;
    }
    BARRIER();
    EQUAL(pthread_mutex_trylock(&books->outer), EBUSY);
    EQUAL(books->debit, 5);
}

/* With a size an atomic has saved the debit, or with 2 only its count, and the job must stop. */
static void exec_in_a_section(void) {
    open_books();
    if (rank == 1) {
        OK(pthread_mutex_lock(&books->outer));
        if (size) count_visit();
        books->debit = 5;
        if (size == 1) count_visit();
        execl("/bin/echo", "echo", "ok", NULL);
    }
    BARRIER();
    OK(pthread_mutex_lock(&books->outer));
    EQUAL(books->debit, 0);
    OK(pthread_mutex_unlock(&books->outer));
}

static void *become_another(void *count) {
    for (int turn = 0; turn < 3; turn++) {
        for (long seen = __atomic_load_n((long *)count, __ATOMIC_SEQ_CST); __atomic_load_n((long *)count, __ATOMIC_SEQ_CST) < seen + 5;) usleep(1000);
        EQUAL(execl(turn < 2 ? "/missing" : "/bin/sh", "sh", "-c", "sleep 0.1; echo $3", "0", "1", "2", "ok", NULL), -1);
        EQUAL(errno, ENOENT);
    }
    return NULL;
}

/* All but the first rank become another program, by their second threads. */
static void exec_amid_atomics(void) {
    long *count = region("count", sizeof *count);
    pthread_t thread;
    BARRIER();
    if (rank) OK(pthread_create(&thread, NULL, become_another, count));
    while (lockclock_alive(1) || lockclock_alive(2) || lockclock_alive(3)) __sync_fetch_and_add(count, 1);
}

MAIN(CASE(exec_in_a_section), CASE(exec_amid_atomics),
     CASE(an_exit_after_part_of_a_section_is_saved_leaves_its_locks_locked),
     CASE(an_exit_lets_another_thread_finish_a_section_that_is_saved_in_part),
     CASE(an_exit_after_part_of_a_readers_section_is_saved_keeps_writers_out),
     CASE(an_exit_saves_the_rest_of_a_section_that_has_counted), CASE(exits_publish), CASE(one_fails), CASE(need_no_userfaultfd), CASE(a_handler_exits_in_a_wait),
     CASE(a_handlers_stores_are_discarded_with_the_section_that_an_exit_ends),
     CASE(one_is_killed_in_a_section), CASE(unmapping_loses_nothing))
