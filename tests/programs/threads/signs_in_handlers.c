/* A thread and its handler store to a mapping, and the handler tells a second run of this program, which has no argument, to read the
   file. The argument says what the handler interrupts. */
#include "common.h"
#include <fcntl.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/mman.h>

enum { TURNS = 20 };

static char *mapping;
static const char *way;
static int turns_ended;
static atomic_int turns_begun, turns_told;
static pthread_barrier_t barrier;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t ended = PTHREAD_COND_INITIALIZER;

static int is(const char *name) { return !strcmp(way, name); }

static void tell(int signal) { mapping[1] = mapping[0], (void)!write(1, "\n", 1); }

static void *store(void *unused) {
    for (int turn = 1; turn <= TURNS; turn++) {
        pthread_barrier_wait(&barrier);
        mapping[0] = turn;
        turns_begun = turn;
        while (is("loop") && turns_told < turn) {}
        if (is("mutex") || is("condition")) {
            pthread_mutex_lock(&mutex);
            while (turns_ended < turn) pthread_cond_wait(&ended, &mutex);
            pthread_mutex_unlock(&mutex);
        }
        pthread_barrier_wait(&barrier);
    }
    return unused;
}

/* Looks at the file after each line of its input, and answers by a name. */
static int take_signs(void) {
    char name[16], byte;
    int right = 0;
    for (int turn = 1; getchar() != EOF; turn++) {
        right += pread(open("data", O_RDONLY), &byte, 1, 1) == 1 && byte == turn;
        sprintf(name, "seen%d", turn), close(creat(name, 0600));
    }
    return printf("%d\n", right), 0;
}

int main(int count, char **words) {
    if (count < 2) return take_signs();
    way = words[1];
    int file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
    CHECK(ftruncate(file, 4096) == 0);
    mapping = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    signal(SIGUSR1, tell);
    pthread_barrier_init(&barrier, NULL, is("alone") ? 1 : 2);
    pthread_t thread = is("alone") ? pthread_self() : start(store, NULL);
    for (int turn = 1; turn <= TURNS; turn++) {
        char name[16];
        if (is("mutex")) pthread_mutex_lock(&mutex);
        pthread_barrier_wait(&barrier);
        if (is("alone")) mapping[0] = turns_begun = turn;
        while (turns_begun < turn) usleep(1000);
        pthread_kill(thread, SIGUSR1);
        for (sprintf(name, "seen%d", turn); access(name, F_OK);) usleep(1000);
        unlink(name);
        if (!is("mutex")) pthread_mutex_lock(&mutex);
        turns_told = turns_ended = turn;
        pthread_cond_signal(&ended), pthread_mutex_unlock(&mutex);
        pthread_barrier_wait(&barrier);
    }
    if (!is("alone")) finish(thread);
}
