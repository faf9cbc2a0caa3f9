/* What a thread's child may do between `fork` and `exec`, and what it has after that. */
#include "common.h"
#include <fcntl.h>
#include <locale.h>
#include <pwd.h>
#include <semaphore.h>
#include <sys/wait.h>
#include <wctype.h>

static void (*prepare)(void);
static locale_t locale;
static char command[200];

static struct locks {
    pthread_mutex_t mutex;
    pthread_cond_t cond;
    pthread_rwlock_t rwlock;
    sem_t semaphore;
} *locks;

static void *run_child(void *unused) {
    pid_t child = fork();
    if (!child) {
        if (prepare) prepare();
        execlp("sh", "sh", "-c", *command ? command : "true", NULL);
        _exit(1);
    }
    int status;
    CHECK(waitpid(child, &status, 0) == child);
    printf("status %d\n", status);
    return unused;
}

static void *idle(void *unused) { return unused; }
static void restart_helper(void) { pthread_detach(start(idle, NULL)); }
static void await_helper(void) { finish(start(idle, NULL)); }

static void use_locale(void) {
    if (towupper_l(0xE9, locale) != 0xC9) _exit(2);
}

static void read_files(void) {
    if (!getpwuid(0) || !setlocale(LC_ALL, "C.utf8")) _exit(2);
}

static void use_locks(void) {
    int errors = pthread_mutex_lock(&locks->mutex) | pthread_cond_broadcast(&locks->cond);
    errors |= pthread_mutex_trylock(&locks->mutex) != EBUSY;
    errors |= pthread_mutex_unlock(&locks->mutex) | pthread_rwlock_wrlock(&locks->rwlock);
    errors |= pthread_rwlock_unlock(&locks->rwlock) | sem_post(&locks->semaphore) | sem_wait(&locks->semaphore);
    errors |= sem_trywait(&locks->semaphore) != -1;
    if (errors | pthread_cond_destroy(&locks->cond) | pthread_mutex_destroy(&locks->mutex)) _exit(2);
}

static void *read_locks(void *unused) {
    CHECK(pthread_rwlock_rdlock(&locks->rwlock) == 0 && pthread_rwlock_unlock(&locks->rwlock) == 0);
    return unused;
}

static void make_locks(void) {
    locks = malloc(sizeof *locks);
    memset(locks, 0x5A, sizeof *locks);
    __asm__ volatile("" ::: "memory");
    CHECK(pthread_mutex_init(&locks->mutex, NULL) == 0 && pthread_cond_init(&locks->cond, NULL) == 0);
    CHECK(pthread_rwlock_init(&locks->rwlock, NULL) == 0 && sem_init(&locks->semaphore, 0, 0) == 0);
    team(read_locks);
}

static void *open_file(void *name) {
    int file = open(name, O_RDWR | O_CREAT | O_TRUNC, 0644);
    CHECK(write(file, name, strlen(name)) > 0 && write(file, "\n", 1) == 1 && lseek(file, 0, SEEK_SET) == 0);
    return (void *)(long)file;
}

static void *open_pipe(void *unused) {
    int ends[2];
    CHECK(pipe(ends) == 0);
    return (void *)(long)ends[1];
}

static void show(const char *name) {
    char line[100];
    FILE *file = fopen(name, "r");
    while (fgets(line, sizeof line, file)) fputs(line, stdout);
}

int main(int count, char **arguments) {
    const char *story = arguments[1];
    if (!strcmp(story, "helper")) {
        pthread_atfork(NULL, NULL, restart_helper);
    } else if (!strcmp(story, "awaited_helper")) {
        prepare = await_helper;
    } else if (!strcmp(story, "locale")) {
        CHECK(locale = newlocale(LC_ALL_MASK, "C.utf8", NULL));
        prepare = use_locale;
    } else if (!strcmp(story, "reads")) {
        prepare = read_files;
    } else if (!strcmp(story, "locks")) {
        make_locks();
        prepare = use_locks;
    } else if (!strcmp(story, "files")) {
        long first = (long)finish(start(open_file, "first")), second = (long)finish(start(open_file, "second"));
        sprintf(command, "cat /dev/fd/%ld /dev/fd/%ld >>both", first, second);
        CHECK(close(creat("both", 0644)) == 0 && system(command) == 0);
    } else if (!strcmp(story, "pipe")) {
        sprintf(command, "echo text >/dev/fd/%ld", (long)finish(start(open_pipe, NULL)));
        return system(command);
    }
    finish(start(run_child, NULL));
    run_child(NULL);
    if (*command) show("both");
}
