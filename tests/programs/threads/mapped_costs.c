/* Does ordinary things beside a large mapped result, and prints how many times the size of that its threads have read. */
#include "stories.h"

enum { BYTES = 32 << 20, TURNS = 100, THREADS = 3 };
static char *result;
static int file;

static long bytes_read(void) {
    long bytes;
    FILE *counts = fopen("/proc/self/io", "r");
    CHECK(counts && fscanf(counts, "rchar: %ld", &bytes) == 1 && fclose(counts) == 0);
    return bytes;
}

static void *work(void *number) {
    long before = bytes_read();
    FILE *source = is("pipe") ? popen("head -c 1000000 /dev/zero", "r") : NULL;
    for (int turn = 0; turn < TURNS; turn++) {
        char trace[10000];
        FILE *input = source ?: fopen("/proc/self/exe", "r");
        CHECK(fread(trace, sizeof trace, 1, input) == 1 && (source || fclose(input) == 0));
        result[(1 + (long)number * TURNS + turn) * 65536] = 1;
        if (is("header")) CHECK(pwrite(file, &turn, sizeof turn, 0) == sizeof turn);
        if (is("sleep")) usleep(100);
        else if (mkdir("progress", 0700)) rmdir("progress");
    }
    return (void *)(bytes_read() - before);
}

int main(int count, char **arguments) {
    story = arguments[1];
    CHECK((file = open("result", O_RDWR | O_CREAT | O_TRUNC, 0600)) >= 0 && ftruncate(file, BYTES) == 0);
    CHECK((result = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)) != MAP_FAILED);
    pthread_t threads[THREADS];
    long others = is("threads") ? THREADS : 0;
    for (long i = 0; i < others; i++) CHECK(pthread_create(threads + i, NULL, work, (void *)(i + 1)) == 0);
    long total = (long)work(0), more;
    for (long i = 0; i < others; i++, total += more) CHECK(pthread_join(threads[i], (void **)&more) == 0);
    printf("%ld\n", total / BYTES);
}
