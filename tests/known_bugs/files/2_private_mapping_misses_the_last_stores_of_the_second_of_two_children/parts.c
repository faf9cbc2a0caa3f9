/* Two children each mark their byte of a file as running, work for 0.3 and 0.8 s, and mark it as done, through a mapping.
   The parent has the file mapped privately for reading, and looks after it has waited for both.
   With an argument it waits for the slower child first. */
#include <fcntl.h>
#include <spawn.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

extern char **environ;

int main(int count, char **words) {
    int file = open("states", O_RDWR | O_CREAT, 0600);
    if (count == 3) {
        int own = words[2][0] - '0';
        volatile char *states = mmap(NULL, 2, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        states[own] = 'r', usleep(own ? 800000 : 300000), states[own] = 'D';
        return 0;
    }
    if (write(file, "--", 2) != 2) return 3;
    volatile char *states = mmap(NULL, 2, PROT_READ, MAP_PRIVATE, file, 0);
    pid_t children[2];
    for (int i = 0; i < 2; i++) posix_spawn(&children[i], words[0], NULL, NULL, (char *[]){words[0], "child", i ? "1" : "0", NULL}, environ);
    waitpid(children[count > 1], NULL, 0), waitpid(children[count == 1], NULL, 0);
    printf("%c%c\n", states[0], states[1]);
}
