// Makes sure under a lock file that a shot has no mark, and then works on it until its gate opens. The argument says how it looks.
#include <assert.h>
#include <fcntl.h>
#include <glob.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

static void *look(void *how) {
    glob_t marks;
    assert(!how || (strstr(how, "list") ? glob("*.done", 0, NULL, &marks) : access("shot.done", F_OK)));
    return NULL;
}

int main(int argc, char **argv) {
    char *how = argv[1];
    int lock = open("lock", O_RDWR | O_CREAT, 0600);
    pthread_t thread;
    if (strstr(how, "before")) look(how);
    for (int shot = 0; strstr(how, "again") && shot < 4; shot++)
        assert(!flock(lock, LOCK_EX) && !look(how) && !usleep(1000) && !flock(lock, LOCK_UN));
    assert(!flock(lock, LOCK_EX));
    // The first thread is on the machine of `main`, and the second is not.
    for (int it = 0; strstr(how, "thread") && it < 2; it++)
        assert(!pthread_create(&thread, NULL, look, it ? how : NULL) && !pthread_join(thread, NULL));
    if (!strstr(how, "thread") && !strstr(how, "before")) look(how);
    if (strstr(how, "twice")) assert(!flock(lock, LOCK_EX));
    for (int turn = 0; strstr(how, "polled") && turn < 8; turn++) assert(!usleep(1000) && !look(how));
    char name[20];
    for (int turn = 0; strstr(how, "many") && turn < 100000; turn++) assert(sprintf(name, "%d.mark", turn) && access(name, F_OK));
    int result = open("result", O_RDWR | O_CREAT, 0600);
    assert(write(result, "1", 1) == 1 && (!strstr(how, "inner") || !flock(result, LOCK_EX)));
    fputs("at one\n", stderr);
    for (int ends[2] = {0}; access("one", F_OK); usleep(10000))
        assert(!strstr(how, "piped") || ends[0] || access("/proc/self/cwd/.lockclock-pipe", F_OK) || (!pipe(ends) && !close(ends[1])));
    if (strstr(how, "gap")) {
        assert(!flock(lock, LOCK_UN));
        fputs("at two\n", stderr);
        while (access("/proc/self/cwd/shot.done", F_OK)) usleep(1000);
        assert(!flock(lock, LOCK_EX));
        fputs("at three\n", stderr);
        pause();
    }
    puts("right");
}
