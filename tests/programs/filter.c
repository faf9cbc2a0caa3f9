/* Treats its standard output as seismic filters do, in the way that its argument names. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static char line[10001];

static void print_traces(int count) {
    for (int trace = 0; trace < count; trace++) printf("%09999d\n", trace);
}

static void *describe(void *unused) {
    struct stat output;
    fstat(1, &output);
    printf("file %d at %ld\n", S_ISREG(output.st_mode), ftell(stdout));
    return unused;
}

static void *idle(void *unused) { return unused; }

static int other;

static void *amend(void *unused) { return (void *)pwrite(other, "1", 1, 5); }

static void *cut(void *unused) { return (void *)(long)ftruncate(other, 3); }

static void *alternate(void *unused) {
    for (int record = 0; record < 100; record++) {
        printf("header %d\n", record), fflush(stdout);
        if (system("echo body")) exit(1);
    }
    return unused;
}

static void *measure(void *unused) {
    struct stat status;
    puts("first"), fflush(stdout);
    if (access("out", R_OK) || stat("out", &status)) exit(1);
    printf("length %ld\n", status.st_size), fflush(stdout);
    return unused;
}

/* Prints what it finds in the file `out`, by each way of looking. */
static void *review(void *unused) {
    measure(NULL);
    FILE *file = fopen("out", "r");
    for (int turn = 0; turn < 2; turn++) {
        clearerr(file);
        printf("read %zu\n", fread(line, 1, sizeof line, file)), fflush(stdout);
    }
    fclose(file);
    return unused;
}

/* The first thread is on the machine of `main`, and the second is not. */
static void run_elsewhere(void *(*work)(void *)) {
    pthread_t thread;
    pthread_create(&thread, NULL, idle, NULL), pthread_join(thread, NULL);
    pthread_create(&thread, NULL, work, NULL), pthread_join(thread, NULL);
}

static void rest(void) {
    fflush(stdout), fputs("ready\n", stderr);
    while (!access("hold", F_OK)) usleep(10000);
}

int main(int count, char **arguments) {
    const char *way = arguments[1];
    if (!strcmp(way, "ask")) {
        pthread_t thread;
        describe(NULL);
        pthread_create(&thread, NULL, describe, NULL), pthread_join(thread, NULL);
    } else if (!strcmp(way, "header")) {
        printf("traces=????????\n");
        print_traces(900);
        rest();
        print_traces(100);
        long length = ftell(stdout);
        fseek(stdout, 7, SEEK_SET), printf("%8ld", length);
        fseek(stdout, 0, SEEK_END), puts("end");
    } else if (!strcmp(way, "backwards")) {
        for (int trace = 999; trace >= 0; trace--)
            if (pwrite(1, line, sprintf(line, "%09999d\n", trace), trace * 10000L) < 0) return 1;
        return ftruncate(1, 9000000);
    } else if (!strcmp(way, "plain")) {
        print_traces(100), rest(), print_traces(1);
    } else if (!strcmp(way, "middle")) {
        print_traces(1200);
        rest();
        return pwrite(1, "x", 1, 3000000) != 1;
    } else if (!strcmp(way, "shorter")) {
        print_traces(2), fflush(stdout);
        while (access("shown", F_OK) && !access("hold", F_OK)) usleep(10000);
        rewind(stdout);
        if (ftruncate(1, 0)) return 1;
        puts("best"), rest(), puts("end");
    } else if (!strcmp(way, "gaps")) {
        if (pwrite(1, "last", 4, 12000000) != 4) return 1;
        rest();
        fseek(stdout, 0, SEEK_END), print_traces(1000), fflush(stdout);
        for (long at = 0; at < 22000000; at += 1000000)
            if (pwrite(1, "x", 1, at) != 1) return 1;
    } else if (!strcmp(way, "marks")) {
        int output = open("/proc/self/fd/1", O_RDONLY), marks = 0;
        long middle = 20 << 20;
        if (pwrite(1, "a", 1, middle) != 1 || pwrite(1, "a", 1, 2 * middle) != 1) return 1;
        while (marks < 1000000 && pread(output, line, 1, middle) == 1 && *line)
            if (pwrite(1, "X", 1, middle + ++marks) != 1 || usleep(20)) return 1;
        fprintf(stderr, "%d\n", marks);
    } else if (!strcmp(way, "amends")) {
        other = dup(1), puts("rows=?"), fflush(stdout);
        count > 2 ? run_elsewhere(amend) : amend(NULL);
    } else if (!strcmp(way, "appends")) {
        struct stat shown;
        puts("rows=?"), fflush(stdout), stat("out", &shown);
        return pwrite(1, "1", 1, 5) != 1 || fputs("end\n", fdopen(dup(1), "a")) < 0;
    } else if (!strcmp(way, "cuts")) {
        other = dup(1), puts("rows=?"), fflush(stdout), run_elsewhere(cut);
    } else if (!strcmp(way, "reserves")) {
        fallocate(1, FALLOC_FL_KEEP_SIZE, 0, 330 << 20), puts("done");
    } else if (!strcmp(way, "zeroes")) {
        print_traces(2), rest();
        return pwrite(1, "", 1, 0) != 1 || pwrite(1, &(int){7}, 4, 5) != 4;
    } else if (!strcmp(way, "alternate")) {
        run_elsewhere(alternate);
    } else if (!strcmp(way, "review")) {
        review(NULL), run_elsewhere(review), rest(), puts("end"), fflush(stdout);
        return system("wc -l < out") != 0;
    } else if (!strcmp(way, "follow")) {
        puts("first"), fflush(stdout);
        FILE *file = fopen("out", "r");
        puts("second"), rest();
        printf("read %zu\n", fread(line, 1, sizeof line, file));
    } else if (!strcmp(way, "measure")) {
        measure(NULL), run_elsewhere(measure), rest(), measure(NULL);
    } else if (!strcmp(way, "records")) {
        memset(line, arguments[2][0], 10000), line[10000] = '\n';
        for (int turn = 0; turn < 1000; turn++)
            if (write(1, line, sizeof line) != sizeof line) return 1;
    } else {
        return system(way) != 0;
    }
}
