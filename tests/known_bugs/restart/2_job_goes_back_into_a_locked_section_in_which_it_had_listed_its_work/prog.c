// Adds a shot to a stack, unless that has been done. All of it is under the shot's file lock.
#include "gate.h"
#include <glob.h>
#include <sys/file.h>

int main(int argc, char **argv) {
    int lock = open("shots.lock", O_RDONLY);
    if (lock < 0) lock = open(".", O_RDONLY);
    if (flock(lock, LOCK_EX)) return 3;
    glob_t marks;
    if (glob("*.done", 0, NULL, &marks)) {
        if (!strcmp(argv[1], "job")) gate("job"); // The computation.
        FILE *stack = fopen("stack", "a");
        fprintf(stack, "shot 7, by %s\n", argv[1]);
        fclose(stack);
        fclose(fopen("shot7.done", "w"));
    }
    close(lock);
}
