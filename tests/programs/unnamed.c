// Programs for a job that names no mode. The argument says which.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

enum { THREADS = 3, WORDS = 100000 };
static long slices[THREADS][WORDS];
static pthread_barrier_t barrier;

static void *fill_and_check(void *argument) {
    long own = (long)argument, next = (own + 1) % THREADS, wrong = 0;
    for (long word = 0; word < WORDS; word++) slices[own][word] = own + word;
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    for (long word = 0; word < WORDS; word++) wrong += slices[next][word] != next + word;
    return (void *)wrong;
}

// Its threads write once, and check each other's data when there is a file called "stop".
static int hold(void) {
    pthread_t threads[THREADS];
    pthread_barrier_init(&barrier, NULL, THREADS + 1);
    for (long own = 0; own < THREADS; own++) pthread_create(&threads[own], NULL, fill_and_check, (void *)own);
    pthread_barrier_wait(&barrier);
    puts("begun"), fflush(stdout);
    while (access("stop", F_OK)) usleep(10000);
    pthread_barrier_wait(&barrier);
    void *wrong = NULL;
    for (long own = 0; own < THREADS && !wrong; own++) pthread_join(threads[own], &wrong);
    return puts(wrong ? "wrong" : "done") < 0;
}

static int converse(void) {
    for (int number; scanf("%d", &number) == 1; fflush(stdout)) printf("%d\n", 2 * number);
    return 0;
}

// Prints 0, and each number up to 3 when there is a file of that name.
static int count_files(void) {
    for (char name[] = "0"; *name <= '3'; ++*name) {
        while (*name > '0' && access(name, F_OK)) usleep(10000);
        puts(name), fflush(stdout);
    }
    return 7;
}

static int add_up(void) {
    static unsigned char piece[1 << 16];
    unsigned long count = 0, sum = 0;
    for (size_t length; (length = fread(piece, 1, sizeof piece, stdin)); count += length) sum = 31 * sum + piece[0] + piece[length - 1];
    return printf("%lu %lu\n", count, sum) < 0;
}

// Does to 10 MB of its output what only the file itself allows, and then holds as above.
static int edit(void) {
    char found[8] = "", line[1000];
    memset(line, 'x', sizeof line);
    long start = ftell(stdout);
    for (int count = 0; count < 10000; count++) fwrite(line, 1, sizeof line, stdout);
    fflush(stdout), usleep(100000);
    if (fseek(stdout, start + 3000000, SEEK_SET) || puts("patch") < 0 || fseek(stdout, 0, SEEK_END)) return 1;
    if (system("echo child; printf scribble | dd of=/dev/stdout bs=1 seek=5000000 conv=notrunc status=none")) return 1;
    FILE *again = fopen("/dev/stdout", "r");
    if (!again || fseek(again, 5000000, SEEK_SET) || !fgets(found, sizeof found, again) || fclose(again)) return 1;
    puts(found);
    if (hold() || fflush(stdout) || flock(STDOUT_FILENO, LOCK_EX)) return 1;
    return printf("%ld\n", ftell(stdout)) < 0;
}

static void *print_place(void *unused) {
    struct stat status;
    long place = ftell(stdout);
    if (fflush(stdout) || fstat(STDOUT_FILENO, &status) || lseek(STDOUT_FILENO, place, SEEK_SET) != place) puts("failed");
    printf("at %ld of %ld\n", place, (long)status.st_size), fflush(stdout);
    return unused;
}

// Edits its output, which takes a loan. When there is a file called "look" it only looks at it, as does a thread. Then it waits for "stop".
static int look(void) {
    pthread_t thread;
    if (puts("began") < 0 || fseek(stdout, -3, SEEK_CUR) || puts("un") < 0 || fflush(stdout)) return 1;
    while (access("look", F_OK)) usleep(10000);
    puts("held"), fflush(stdout), print_place(NULL);
    if (pthread_create(&thread, NULL, print_place, NULL) || pthread_join(thread, NULL) || fclose(fopen("looked", "w"))) return 1;
    while (access("stop", F_OK)) usleep(10000);
    return print_place(NULL) != NULL;
}

static void *kill_itself(void *how) {
    puts("begun"), fflush(stdout);
    if (!strcmp(how, "kill")) kill(getpid(), SIGKILL);
    if (!strcmp(how, "kill-by-raise")) raise(SIGKILL);
    if (system("kill -9 $PPID") == 0) pause();
    return NULL;
}

static int kill_from_thread(char *how) {
    pthread_t thread;
    return pthread_create(&thread, NULL, kill_itself, how) || pthread_join(thread, NULL);
}

int main(int count, char **arguments) {
    int ends[2];
    if (count != 2 || (!strcmp(arguments[1], "hold-a-pipe") && (pipe(ends) || close(ends[1])))) return 1;
    if (!strncmp(arguments[1], "kill", 4)) return kill_from_thread(arguments[1]);
    if (!strcmp(arguments[1], "edit")) return edit();
    if (!strcmp(arguments[1], "look")) return look();
    if (!strcmp(arguments[1], "count")) return count_files();
    return !strcmp(arguments[1], "converse") ? converse() : !strcmp(arguments[1], "add-up") ? add_up() : hold();
}
