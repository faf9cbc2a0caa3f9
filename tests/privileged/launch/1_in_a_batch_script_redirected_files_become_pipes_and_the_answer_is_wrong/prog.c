/* Usage: prog sum | line | say WORD | exit STATUS | wait. Small jobs for scripts, each with a team of threads. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static volatile sig_atomic_t signals[NSIG];

static void note(int number) { signals[number]++; }

static long team(void) {
    long threads = 0;
#pragma omp parallel reduction(+ : threads)
    threads++;
    return threads;
}

/* Counts the numbers on standard input, rewinds it, and sums them. Last it fills in the header that it began with. */
static void sum(void) {
    long numbers = 0, total = 0, value;
    printf("count %8d\n", 0);
    while (scanf("%ld", &value) == 1) numbers++;
    rewind(stdin);
    while (scanf("%ld", &value) == 1) total += value;
    printf("sum %ld by %ld threads\n", total, team());
    rewind(stdout);
    printf("count %8ld\n", numbers);
}

/* Copies one line, and takes no byte beyond it. */
static void line(void) {
    for (char byte = 0; byte != '\n' && read(0, &byte, 1) == 1;) putchar(byte);
}

/* Works until SIGTERM comes, or the file `go` is there. It tells of its progress as errors. */
static int work(void) {
    signal(SIGTERM, note), signal(SIGUSR1, note);
    while (!signals[SIGTERM] && access("go", F_OK) != 0) {
        fprintf(stderr, "%ld threads have had %d\n", team(), signals[SIGUSR1]);
        usleep(50000);
    }
    printf("SIGUSR1 %d, SIGTERM %d\n", signals[SIGUSR1], signals[SIGTERM]);
    return signals[SIGTERM] ? 3 : 0;
}

int main(int count, char **words) {
    if (count < 2) return 2;
    if (!strcmp(words[1], "wait")) return work();
    if (!strcmp(words[1], "exit")) return team() ? atoi(words[2]) : 1;
    if (!strcmp(words[1], "say")) printf("%s by %ld threads\n", words[2], team());
    if (!strcmp(words[1], "line")) line();
    if (!strcmp(words[1], "sum")) sum();
}
