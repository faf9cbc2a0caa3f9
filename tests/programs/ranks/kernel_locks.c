/* Ranks on one machine count in a region, under each kind of lock that the kernel keeps. */
#include "check.h"
#include <fcntl.h>
#include <semaphore.h>
#include <sys/file.h>
#include <sys/msg.h>
#include <sys/sem.h>

enum { TURNS = 20 };
enum { LOCKF, FLOCK, RECORD, OPEN_FILE, CLOSE, FCLOSE, DUP2, SEMOP, QUEUE, NAMED, WAYS };

static volatile struct { long counts[WAYS], process; int set, queue; } *shared;
static sem_t *named;
static int file;

static void set_record(int command, short type) { OK(fcntl(file, command, &(struct flock){.l_type = type})); }

static void take(int way) {
    CHECK((file = open("lock", O_RDWR | O_CREAT, 0600)) >= 0);
    if (way == FLOCK || way == FCLOSE) OK(flock(file, LOCK_EX));
    else if (way == RECORD || way == CLOSE) set_record(F_SETLKW, F_WRLCK);
    else if (way == OPEN_FILE) set_record(F_OFD_SETLKW, F_WRLCK);
    else if (way == SEMOP) OK(semop(shared->set, &(struct sembuf){.sem_op = -1}, 1));
    else if (way == QUEUE) OK(msgrcv(shared->queue, &(long){0}, 0, 0, 0));
    else if (way == NAMED) OK(sem_wait(named));
    else OK(lockf(file, F_LOCK, 0));
}

/* The descriptor is left open unless to close it is the way, since that would pass the writes on too. */
static void give(int way) {
    if (way == LOCKF) OK(lockf(file, F_ULOCK, 0));
    if (way == FLOCK) OK(flock(file, LOCK_UN));
    if (way == RECORD) set_record(F_SETLK, F_UNLCK);
    if (way == OPEN_FILE) set_record(F_OFD_SETLK, F_UNLCK);
    if (way == CLOSE) OK(close(file));
    if (way == FCLOSE) OK(fclose(fdopen(file, "w")));
    if (way == DUP2) EQUAL(dup2(STDERR_FILENO, file), file);
    if (way == SEMOP) OK(semop(shared->set, &(struct sembuf){.sem_op = 1}, 1));
    if (way == QUEUE) OK(msgsnd(shared->queue, &(long){1}, 0, 0));
    if (way == NAMED) OK(sem_post(named));
}

static void set_up(void) {
    char name[32];
    shared = region("shared", sizeof *shared);
    if (rank == 0) {
        shared->process = getpid(), shared->set = semget(IPC_PRIVATE, 1, 0600), shared->queue = msgget(IPC_PRIVATE, 0600);
        give(SEMOP), give(QUEUE);
    }
    BARRIER();
    sprintf(name, "/lockclock-test-%ld", shared->process);
    CHECK((named = sem_open(name, O_CREAT, 0600, 1)) != SEM_FAILED);
    BARRIER();
    sem_unlink(name);
}

static void *count(void *unused) {
    for (int way = 0; way < WAYS; way++) {
        for (int turn = 0; turn < TURNS; turn++) take(way), shared->counts[way]++, give(way), usleep(300);
        BARRIER();
    }
    if (rank == 0) OK(semctl(shared->set, 0, IPC_RMID)), OK(msgctl(shared->queue, IPC_RMID, NULL));
    for (int way = 0; way < WAYS; way++) EQUAL(1000 * way + shared->counts[way], 1000 * way + TURNS * ranks);
    return unused;
}

static void pass_writes_on(void) { set_up(), count(NULL); }

static void do_so_in_a_second_thread(void) {
    pthread_t second;
    set_up();
    OK(pthread_create(&second, NULL, count, NULL)), OK(pthread_join(second, NULL));
}

static void *count_by_flock(void *unused) {
    int own = open("lock", O_RDWR | O_CREAT, 0600);
    for (int turn = 0; turn < 5 * TURNS; turn++) OK(flock(own, LOCK_EX)), shared->counts[0]++, OK(flock(own, LOCK_UN)), usleep(100);
    return unused;
}

static void do_so_in_many_threads_at_once(void) {
    pthread_t threads[3];
    shared = region("shared", sizeof *shared);
    BARRIER();
    for (int i = 0; i < 3; i++) OK(pthread_create(&threads[i], NULL, count_by_flock, NULL));
    for (int i = 0; i < 3; i++) OK(pthread_join(threads[i], NULL));
    BARRIER();
    EQUAL(shared->counts[0], 15 * TURNS * ranks);
}

static void *unlock_often(void *unused) {
    for (int turn = 0; turn < 10 * TURNS; turn++) OK(flock(file, LOCK_EX)), usleep(100);
    OK(flock(file, LOCK_UN));
    return unused;
}

/* Rank 1 comes to the barrier only after that unlock. */
static void are_given_up_while_another_thread_waits_at_a_barrier(void) {
    pthread_t second;
    region("shared", 1);
    if (rank == 0) take(FLOCK);
    BARRIER();
    if (rank == 0) OK(pthread_create(&second, NULL, unlock_often, NULL));
    else take(FLOCK), give(FLOCK);
    BARRIER();
    if (rank == 0) OK(pthread_join(second, NULL));
}

/* A record lock ends when any descriptor of its file is closed, and the others when the last duplicate is. */
static void are_given_up_by_closing_another_descriptor(void) {
    enum { DUPLICATE, OPENED_AGAIN, STREAM, LAST_OF_FLOCK, LAST_OF_OPEN_FILE, OTHERS };
    shared = region("shared", sizeof *shared);
    for (int way = 0; way < OTHERS; way++) {
        int is_last = way >= LAST_OF_FLOCK;
        for (int turn = 0; turn < TURNS; turn++) {
            take(way == LAST_OF_FLOCK ? FLOCK : is_last ? OPEN_FILE : LOCKF);
            int other = way == OPENED_AGAIN ? open("lock", O_RDONLY) : dup(file);
            if (is_last) OK(close(file));
            shared->counts[way]++;
            OK(way == STREAM ? fclose(fdopen(other, "r")) : close(other));
            usleep(3000);
            if (!is_last) OK(close(file));
        }
        BARRIER();
    }
    for (int way = 0; way < OTHERS; way++) EQUAL(1000 * way + shared->counts[way], 1000 * way + TURNS * ranks);
}

/* Had the close been a publication, the exit could not discard the section, and would leave its lock locked. */
static void do_not_make_closing_a_log_a_publication(void) {
    struct { pthread_mutex_t lock; long half; } *guarded = region("guarded", sizeof *guarded);
    take(LOCKF), give(LOCKF);
    BARRIER();
    if (rank == 1) {
        OK(pthread_mutex_lock(&guarded->lock));
        guarded->half = 1;
        OK(fclose(fopen("log", "a")));
        puts("ok"), exit(0);
    }
    lockclock_barrier();
    int error = pthread_mutex_lock(&guarded->lock);
    CHECK(error == 0 || error == EOWNERDEAD);
    EQUAL(guarded->half, 0);
    OK(pthread_mutex_unlock(&guarded->lock));
}

MAIN(CASE(pass_writes_on), CASE(do_so_in_a_second_thread), CASE(do_so_in_many_threads_at_once),
     CASE(are_given_up_while_another_thread_waits_at_a_barrier), CASE(are_given_up_by_closing_another_descriptor),
     CASE(do_not_make_closing_a_log_a_publication))
