/* Does each shot that no other job has locked. */
#include <fcntl.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>

int main(void) {
    for (int shot = 0; shot < 3; shot++) {
        char name[32];
        sprintf(name, "shot%d", shot);
        int file = open(name, O_RDONLY);
        if (file < 0) return 1;
        if (flock(file, LOCK_EX | LOCK_NB) == 0) {
            fprintf(stderr, "at shot %d\n", shot);
            while (shot == 1 && access("go", F_OK)) usleep(20000);
            printf("shot %d\n", shot);
        }
        close(file);
    }
    return 0;
}
