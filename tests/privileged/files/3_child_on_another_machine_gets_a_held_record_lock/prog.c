/* main has a record lock. Each thread's child tries for a reader's by main's descriptor, or in the control by the file's name. */
#include "common.h"

static void *try(void *unused) { return (void *)(long)!system(control ? "./prog child 9<>table.lock" : "./prog child"); }

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "child")) return !!fcntl(9, F_SETLK, &(struct flock){.l_type = F_RDLCK});
    control = IS_CONTROL;
    NEED(dup2(open("table.lock", O_CREAT | O_RDWR | O_CLOEXEC, 0600), 9) == 9 && !lockf(9, F_LOCK, 0));
    pthread_t threads[3];
    long winners = 0;
    for (int i = 0; i < 3; i++) threads[i] = spawn(try, 0);
    for (int i = 0; i < 3; i++) winners += join(threads[i]);
    NEED(!lockf(9, F_ULOCK, 0));
    long later = 0;
    for (int i = 0; i < 3; i++) later += join(spawn(try, 0));
    ANSWER(!winners && later == 3, "%ld of 3 children got a lock that was held, and %ld one that was free", winners, later);
}
