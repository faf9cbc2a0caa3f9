/* A descriptor's number is one thread's alone, and so is memory that the kernel shares with other processes. */
#include "common.h"
#include <fcntl.h>
#include <semaphore.h>
#include <spawn.h>
#include <sys/select.h>
#include <sys/shm.h>
#include <sys/wait.h>

enum { THREADS = 48, EACH = 20 };
static pthread_barrier_t barrier;
static int numbers[THREADS][EACH], ends[2];
static sem_t *named;
static char *segment;

static void *open_many(void *number) {
    for (int i = 0; i < EACH; i++) CHECK((numbers[(long)number][i] = open("/dev/null", O_WRONLY)) >= 0);
    pthread_barrier_wait(&barrier);
    for (int i = 0; i < EACH; i++) CHECK(write(numbers[(long)number][i], "x", 1) == 1);
    return NULL;
}

static void all_numbers_differ(void) {
    pthread_t threads[THREADS];
    int *all = numbers[0];
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (long i = 0; i < THREADS; i++) threads[i] = start(open_many, (void *)i);
    for (long i = 0; i < THREADS; i++) finish(threads[i]);
    for (int i = 0; i < THREADS * EACH; i++)
        for (int j = 0; j < i; j++) CHECK(all[i] != all[j]);
    for (int i = 0; i < THREADS * EACH; i++) CHECK(close(all[i]) == 0);
}

static void *use_own(void *unused) {
    int own[2];
    fd_set readable;
    CHECK(pipe2(own, O_CLOEXEC) == 0 && fcntl(own[0], F_GETFD) == FD_CLOEXEC && own[0] < FD_SETSIZE);
    int copy = fcntl(own[1], F_DUPFD, 600);
    CHECK(copy >= 600 && fcntl(copy, F_GETFD) == 0 && write(copy, "x", 1) == 1);
    FD_ZERO(&readable);
    FD_SET(own[0], &readable);
    CHECK(select(own[0] + 1, &readable, NULL, NULL, NULL) == 1);
    return unused;
}

static int owned_pipe[2];

static void *open_and_stay(void *unused) {
    CHECK((ends[1] = open("/dev/null", O_WRONLY)) >= 0 && pipe(owned_pipe) == 0);
    pthread_barrier_wait(&barrier);
    return pause(), unused;
}

static void *misuse(void *how) {
    fd_set writable;
    posix_spawn_file_actions_t actions;
    CHECK(open("/dev/null", O_WRONLY) >= 0);
    FD_ZERO(&writable);
    FD_SET(ends[1], &writable);
    posix_spawn_file_actions_init(&actions);
    if (!strcmp(how, "write")) CHECK(write(ends[1], "x", 1) == 1);
    if (!strcmp(how, "close")) close(ends[1]);
    if (!strcmp(how, "chown")) CHECK(fchown(ends[1], -1, -1) == 0);
    if (!strcmp(how, "select")) select(ends[1] + 1, NULL, &writable, NULL, NULL);
    if (!strcmp(how, "replace")) dup2(open("/dev/null", O_RDONLY), ends[1]);
    if (!strcmp(how, "spawn")) posix_spawn_file_actions_adddup2(&actions, ends[1], 1);
    if (!strcmp(how, "fork")) fork() ? wait(NULL) : (dup2(ends[1], 1), execl("/bin/true", "true", NULL));
    if (!strcmp(how, "fork-pipe")) fork() ? wait(NULL) : (dup2(owned_pipe[1], 1), execl("/bin/true", "true", NULL));
    if (!strcmp(how, "semaphore")) sem_wait(named);
    if (!strcmp(how, "fork-semaphore")) fork() ? wait(NULL) : (sem_post(named), execl("/bin/true", "true", NULL));
    if (!strcmp(how, "segment")) segment[0] = 1;
    return NULL;
}

int main(int argc, char **argv) {
    char name[32];
    sprintf(name, "/descriptors-%d", getpid());
    named = sem_open(name, O_CREAT, 0600, 1);
    CHECK(named != SEM_FAILED && sem_unlink(name) == 0 && sem_wait(named) == 0 && sem_post(named) == 0);
    int id = shmget(IPC_PRIVATE, 4096, 0600);
    segment = shmat(id, NULL, 0);
    CHECK(shmctl(id, IPC_RMID, NULL) == 0 && segment[0]++ == 0);
    if (argc == 1) {
        /* As a daemon does. The runtime's own descriptors must survive it. */
        for (int number = 3; number < 1100; number++) close(number);
        closefrom(3);
        team(use_own);
        all_numbers_differ();
        return 0;
    }
    if (!strcmp(argv[1], "semaphore")) {
        /* The descriptor stands for another process that has it open. */
        char file[64];
        sprintf(file, "/dev/shm/sem.%s", name + 1);
        CHECK((named = sem_open(name, O_CREAT, 0600, 1)) != SEM_FAILED);
        CHECK(open(file, O_RDWR) >= 0 && sem_unlink(name) == 0);
    }
    pthread_barrier_init(&barrier, NULL, 2);
    start(open_and_stay, NULL);
    pthread_barrier_wait(&barrier);
    finish(start(misuse, argv[1]));
    return 0;
}
