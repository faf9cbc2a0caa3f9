/* Long series of writes to main's files. The argument names one story. */
#include "common.h"
#include <fcntl.h>
#include <sys/mman.h>

enum { RECORDS = 300, RECORD = 5000, LARGE = 5 << 20 };
static pthread_barrier_t barrier;
static FILE *stream;
static int file;

static void fill(int *record, int number) {
    for (size_t i = 0; i < RECORD / sizeof *record; i++) record[i] = number;
}

static void write_records(int first) {
    int record[RECORD / sizeof(int)];
    for (int number = first; number < first + RECORDS; number++) {
        fill(record, number);
        CHECK(pwrite(file, record, RECORD, (off_t)number * RECORD) == RECORD);
    }
}

static void check_records(const char *contents, int first) {
    int record[RECORD / sizeof(int)];
    for (int number = first; number < first + RECORDS; number++) {
        fill(record, number);
        CHECK(memcmp(contents + (size_t)number * RECORD, record, RECORD) == 0);
    }
}

static char *map(int descriptor, int flags) { return mmap(NULL, TEAM * RECORDS * RECORD, PROT_READ, flags, descriptor, 0); }

/* Its own records at once, through a descriptor of its own, and its neighbour's after a barrier. */
static void *write_and_look(void *number) {
    int own = open("series", O_RDONLY), first = (long)number * RECORDS;
    write_records(first);
    check_records(map(own, MAP_PRIVATE), first);
    pthread_barrier_wait(&barrier);
    check_records(map(own, MAP_PRIVATE), (first + RECORDS) % (TEAM * RECORDS));
    return NULL;
}

static void *write_while_one_maps(void *number) {
    char *mapping = number == 0 ? (usleep(20000), map(open("series", O_RDONLY), MAP_SHARED)) : NULL;
    write_records((long)number * RECORDS);
    pthread_barrier_wait(&barrier);
    for (int other = 0; mapping && other < TEAM; other++) check_records(mapping, other * RECORDS);
    return NULL;
}

/* Each call is longer than all that may be on its way at once, and must stay whole. */
static void *append_large(void *number) {
    char *bytes = memset(malloc(LARGE), 'a' + (long)number % 2, LARGE);
    for (int i = 0; i < 5 && (long)number < 2; i++)
        CHECK(stream ? fwrite(bytes, LARGE, 1, stream) == 1 : write(file, bytes, LARGE) == LARGE);
    return NULL;
}

static void *count_large(void *unused) {
    char *bytes = malloc(LARGE);
    int whole = 0;
    while (pread(file, bytes, LARGE, (off_t)whole * LARGE) == LARGE && memcmp(bytes, bytes + 1, LARGE - 1) == 0) whole++;
    return printf("%d whole\n", whole), unused;
}

static void *write_at_a_bad_offset(void *unused) {
    for (int i = 0; i < 10; i++) CHECK(pwrite(file, "!", 1, i < 9 ? i : -2) == 1);
    return unused;
}

int main(int argc, char **argv) {
    CHECK(argc == 2 && pthread_barrier_init(&barrier, NULL, TEAM) == 0);
    file = open("series", O_RDWR | O_CREAT | O_TRUNC, 0600);
    if (!strcmp(argv[1], "large") || !strcmp(argv[1], "stream")) {
        if (!strcmp(argv[1], "stream")) stream = fdopen(file, "w");
        team(append_large);
        CHECK(fflush(stream) == 0);
        finish(start(count_large, NULL));
    } else if (!strcmp(argv[1], "failing")) {
        finish(start(write_at_a_bad_offset, NULL));
    } else {
        CHECK(ftruncate(file, TEAM * RECORDS * RECORD) == 0);
        team(strcmp(argv[1], "mapped") ? write_and_look : write_while_one_maps);
    }
    return 0;
}
