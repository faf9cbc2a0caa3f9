#include "common.h"
#include <sys/file.h>

static const char *command = "flock -n table true";
static int table(void) { return open("table", O_RDWR | O_CREAT | O_CLOEXEC, 0600); }
static void *try(void *unused) { return (void *)(long)!system(command); }
static void *try_itself(void *unused) { int file = table(); long has = !flock(file, LOCK_EX | LOCK_NB); close(file); return (void *)has; }

/* Counts the threads, one after another on each machine, that get the lock. */
static long count(void *(*body)(void *)) {
    long holders = 0;
    for (int i = 0; i < 3; i++) holders += join(spawn(body, 0));
    return holders;
}

/* A child of main's that holds it until its input ends. */
static FILE *hold(const char *options) {
    char line[100];
    sprintf(line, "flock %s table sh -c ': >../held.cue; cat'", options);
    FILE *child = popen(line, "we");
    await("../held");
    return child;
}

int main(int argc, char **argv) {
    const char *way = argc > 1 ? argv[1] : "";
    long holders;
    if (!strcmp(way, "tool")) return !!lockf(table(), F_TLOCK, 0);
    if (!strcmp(way, "none")) {
        long in_turn = count(try) + count(try_itself) + count(try);
        FILE *child = hold("-s");
        command = "flock -s -n table true";
        long sharers = count(try);
        pclose(child);
        ANSWER(in_turn == 9 && sharers == 3, "%ld have had the lock in turn, and %ld have shared it", in_turn, sharers);
        return 0;
    } else if (!strcmp(way, "children") || !strcmp(way, "threads")) {
        FILE *child = hold("");
        holders = count(*way == 'c' ? try : try_itself);
        pclose(child);
    } else {
        if (*way) command = "../prog tool";
        NEED(*way ? !lockf(table(), F_LOCK, 0) : !flock(table(), LOCK_EX));
        holders = count(try);
    }
    ANSWER(!holders, "%ld have had the lock while another held it", holders);
}
