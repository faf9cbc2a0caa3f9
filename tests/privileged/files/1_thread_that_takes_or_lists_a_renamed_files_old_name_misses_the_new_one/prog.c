/* Two ways to learn that a renamed file's old name is free. Natively its new name is there by then. */
#include <assert.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static pthread_barrier_t all;
static int made[3], missed;

/* Whoever gets the lock makes the table, unless it is there. */
static int make_once(int turn) {
    char lock[32], table[32];
    int file;
    sprintf(lock, "table%d.lock", turn), sprintf(table, "table%d", turn);
    while ((file = open(lock, O_WRONLY | O_CREAT | O_EXCL, 0644)) < 0) assert(errno == EEXIST), usleep(1000);
    int is_missing = !!access(table, F_OK);
    assert(write(file, "times", 5) == 5 && !close(file) && !(is_missing ? rename(lock, table) : unlink(lock)));
    return is_missing;
}

static int is_listed(const char *name) {
    int found = 0;
    DIR *folder = opendir(".");
    for (struct dirent *entry; (entry = readdir(folder));) found |= !strcmp(entry->d_name, name);
    return closedir(folder), found;
}

static void *work(void *index) {
    long me = (long)index;
    char shot[32];
    for (int turn = 0; turn < 20; turn++) {
        made[me] += make_once(turn);
        sprintf(shot, "shot%d", turn);
        if (me == 0) assert(!close(creat("part", 0644)));
        pthread_barrier_wait(&all);
        if (me == 0) assert(!rename("part", shot));
        while (me == 1 && is_listed("part")) usleep(1000);
        if (me == 1) missed += !!access(shot, F_OK);
        pthread_barrier_wait(&all);
    }
    return NULL;
}

int main(void) {
    pthread_t threads[3];
    pthread_barrier_init(&all, NULL, 3);
    for (long i = 0; i < 3; i++) pthread_create(threads + i, NULL, work, (void *)i);
    for (int i = 0; i < 3; i++) pthread_join(threads[i], NULL);
    printf("%d tables made, %d shots missed\n", made[0] + made[1] + made[2], missed);
}
