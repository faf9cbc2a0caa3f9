/* Memory that the program maps, files included, and system calls on shared memory. */
#include "common.h"
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>

enum { SHARE = 50000, SIZE = TEAM * SHARE };
static unsigned char *anonymous, *input, *output, *unsynced;
static struct { char name[32]; struct stat status; int pipe[2]; char text[8]; } own[TEAM];

static void *map_file(const char *name, int flags) {
    int file = open(name, O_RDWR | O_CREAT, 0666);
    CHECK(file >= 0 && ftruncate(file, SIZE) == 0);
    void *memory = mmap(NULL, SIZE, PROT_READ | PROT_WRITE, flags, file, 0);
    CHECK(memory != MAP_FAILED && close(file) == 0);
    return memory;
}

static void *work(void *number) {
    long me = (long)number;
    for (long i = me * SHARE; i < (me + 1) * SHARE; i++) output[i] = unsynced[i] = anonymous[i] + ++input[i];

    int file = open(own[me].name, O_RDONLY);
    CHECK(fstat(file, &own[me].status) == 0);
    CHECK(pread(file, anonymous + me * SHARE, SHARE, me * SHARE) == SHARE && close(file) == 0);
    struct iovec piece = {own[me].text, 5};
    CHECK(pipe(own[me].pipe) == 0 && write(own[me].pipe[1], own[0].name, 5) == 5);
    CHECK(readv(own[me].pipe[0], &piece, 1) == 5);
    return NULL;
}

static long sum(const unsigned char *bytes) {
    long total = 0;
    for (long i = 0; i < SIZE; i++) total += bytes[i];
    return total;
}

int main(void) {
    anonymous = mmap(NULL, SIZE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(mprotect(anonymous, SIZE, PROT_READ | PROT_WRITE) == 0);
    for (long i = 0; i < SIZE; i++) anonymous[i] = i % 101;
    FILE *file = fopen("input.bin", "w");
    CHECK(fwrite(anonymous, 1, SIZE, file) == SIZE && fclose(file) == 0);
    input = map_file("input.bin", MAP_PRIVATE);
    output = map_file("output.bin", MAP_SHARED);
    unsynced = map_file("unsynced.bin", MAP_SHARED);
    memset(anonymous, 1, SIZE);
    for (int i = 0; i < TEAM; i++) strcpy(own[i].name, "input.bin");
    team(work);

    CHECK(munmap(output, SIZE) == 0);
    unsigned char *again = malloc(SIZE);
    CHECK(fread(again, 1, SIZE, fopen("output.bin", "r")) == SIZE);
    printf("%ld %ld %ld\n", sum(anonymous), sum(input), sum(again));
    printf("%ld %s\n", (long)own[TEAM - 1].status.st_size, own[TEAM - 1].text);
    anonymous = mremap(anonymous, SIZE, 10 * SIZE, MREMAP_MAYMOVE);
    printf("%ld %ld\n", sum(anonymous), sum(anonymous + SIZE));
    CHECK(madvise(anonymous, 8192, MADV_DONTNEED) == 0);
    printf("%ld\n", sum(anonymous));
    return 0;
}
