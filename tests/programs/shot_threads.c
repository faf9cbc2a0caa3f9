/* Waits while the file of its argument exists. Then four threads each add the number in ../shot to a total. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
__attribute__((weak)) void lockclock_handles_deaths(void);

/* The directory of this thread's node stands for its machine's own disk. */
static void *read_shot(void *nothing) {
    char path[64];
    long shot;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(path, sizeof path, status) && sscanf(path, "PPid: %ld", &shot) != 1) {}
    fclose(status);
    sprintf(path, "/proc/%ld/cwd/../shot", shot);
    FILE *file = fopen(path, "r");
    if (!file || fscanf(file, "%ld", &shot) != 1) exit(3);
    fclose(file);
    return (void *)shot;
}

int main(int count, char **arguments) {
    pthread_t threads[4];
    long total = 0;
    void *shot;
    if (lockclock_handles_deaths) lockclock_handles_deaths();
    fputs("ready\n", stderr);
    while (!access(arguments[1], F_OK)) usleep(20000);
    for (int i = 0; i < 4; i++) pthread_create(&threads[i], NULL, read_shot, NULL);
    for (int i = 0; i < 4; i++) pthread_join(threads[i], &shot), total += (long)shot;
    printf("total %ld\n", total);
}
