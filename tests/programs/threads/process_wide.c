/* What one thread sets for the whole process reaches the others. The argument names one story. */
#include "common.h"
#include <signal.h>
#include <sys/stat.h>

static pthread_barrier_t barrier;
static int ends[2];

static void *move(void *unused) {
    CHECK(setenv("COLOUR", "red", 1) == 0 && chdir("/usr") == 0 && signal(SIGUSR2, SIG_IGN) == SIG_DFL);
    return unused;
}

static void *tell_and_sleep(void *unused) {
    CHECK(write(ends[1], "!", 1) == 1);
    return pause(), unused;
}

static void *move_and_tell(void *unused) {
    return tell_and_sleep(move(unused));
}

static void look(void) {
    char folder[4096];
    CHECK(getcwd(folder, sizeof folder) && getenv("COLOUR") && raise(SIGUSR2) == 0);
    printf("%s %s\n", folder, getenv("COLOUR"));
}

static void *write_to_nobody(void *unused) {
    pthread_barrier_wait(&barrier);
    CHECK(pipe(ends) == 0 && close(ends[0]) == 0 && write(ends[1], "!", 1) == -1 && errno == EPIPE);
    return unused;
}

static void say_first(int signal) { _exit(dprintf(1, "first handler of %d\n", signal) < 0); }
static void say_second(int signal) { _exit(dprintf(1, "second handler of %d\n", signal) < 0); }

static void *next_word(void *unused) { return strtok(unused, " "); }

static void *open_late(void *name) {
    pthread_barrier_wait(&barrier);
    CHECK(access("/usr", F_OK) == 0);
    return name ? fopen(name, "r") : NULL;
}

int main(int argc, char **argv) {
    char told;
    CHECK(argc == 2 && pipe(ends) == 0 && pthread_barrier_init(&barrier, NULL, 2) == 0);
    if (!strcmp(argv[1], "at-its-end")) {
        finish(start(move, NULL));
        look();
    } else if (!strcmp(argv[1], "through-a-pipe")) {
        start(move_and_tell, NULL);
        CHECK(read(ends[0], &told, 1) == 1);
        look();
    } else if (!strncmp(argv[1], "astray", 6)) {
        /* To the thread, this is a directory that only `main`'s machine has. */
        pthread_t opener = start(open_late, argv[1][6] ? "input" : NULL);
        CHECK(mkdir("gone", 0700) == 0 && chdir("gone") == 0 && rmdir("../gone") == 0);
        pthread_barrier_wait(&barrier);
        finish(opener);
    } else if (!strcmp(argv[1], "words")) {
        puts(strtok(strdup("one two three"), " "));
        puts(finish(start(next_word, NULL)));
        puts(next_word(NULL));
    } else if (!strcmp(argv[1], "ignored-late")) {
        pthread_t writer = start(write_to_nobody, NULL);
        signal(SIGPIPE, SIG_IGN);
        pthread_barrier_wait(&barrier);
        finish(writer);
    } else if (!strcmp(argv[1], "handled-late")) {
        /* The thread sleeps, and so hears of the second handler only with the signal. */
        signal(SIGUSR1, say_first);
        pthread_t sleeper = start(tell_and_sleep, NULL);
        CHECK(read(ends[0], &told, 1) == 1);
        signal(SIGUSR1, say_second);
        pthread_kill(sleeper, SIGUSR1);
        pause();
    }
    return 0;
}
