// Threads change files at random, in every way that they can, until a file "one" appears. Then `main` compares the files with what
// they remember of them. It says "at one" once each has made some calls. Its argument is a seed.
//
// "table" and "image" are older files, in which each thread has every third stripe. Between those are gaps that the job never touches.
// Another program may add lines that begin with '!' to "log".
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define NEED(condition) ((condition) || (fprintf(stderr, "line %d: %m\n", __LINE__), exit(3), 0))
enum { THREADS = 3, STRIPE = 3000, GAP = 16, STRIPES = 12, SIZE = STRIPES * STRIPE, MOST = 200000, HEADER = 3600, FIRST_CALLS = 60 };

static struct Thread {
    int number;
    unsigned seed;
    // How much each byte of its stripes has been raised, and how many lines it has added to each log.
    unsigned char table[SIZE], image[SIZE];
    long lines[2];
    // What its own file has, and which of two names.
    char own[2 * MOST], noise[MOST];
    long length;
    int name;
} *threads[THREADS];

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int ready, is_over, shared_offset;
static unsigned char *image;

static long roll(struct Thread *me, long count) { return rand_r(&me->seed) % count; }

static long some_length(struct Thread *me) { return 1 + roll(me, roll(me, 8) ? 100 : MOST - 1); }

static const char *name_of(const struct Thread *me, int which) {
    static const char *const names[THREADS][2] = {{"a0", "a1"}, {"b0", "b1"}, {"c0", "c1"}};
    return names[me->number][which];
}

static void raise_bytes(struct Thread *me, int table, int is_mapped) {
    long length = 1 + roll(me, STRIPE - GAP), stripe = roll(me, STRIPES / THREADS) * THREADS + me->number;
    long start = stripe * STRIPE + roll(me, STRIPE - GAP - length + 1);
    unsigned char buffer[STRIPE], *bytes = is_mapped ? image + start : buffer;
    NEED(is_mapped || pread(table, bytes, length, start) == length);
    for (long at = 0; at < length; at++) bytes[at]++, (is_mapped ? me->image : me->table)[start + at]++;
    NEED(is_mapped ? !msync(image, SIZE, MS_SYNC) : pwrite(table, bytes, length, start) == length);
}

static void add_line(struct Thread *me, int file, int which) {
    long length = some_length(me) / 4, head = sprintf(me->noise, "%d %ld ", me->number, me->lines[which]++);
    memset(me->noise + head, 'a' + me->number, length);
    me->noise[head + length] = '\n';
    NEED(write(file, me->noise, head + length + 1) == head + length + 1);
}

static void resize(struct Thread *me, long length) {
    if (length < me->length) memset(me->own + length, 0, me->length - length);
    me->length = length;
}

static void change_own(struct Thread *me) {
    int action = roll(me, 9), file;
    if (action == 0) NEED(!unlink(name_of(me, me->name)));
    if (action <= 1) resize(me, 0);
    NEED((file = open(name_of(me, me->name), O_RDWR | O_CREAT | (action == 1 ? O_TRUNC : 0), 0644)) >= 0);
    off_t start = roll(me, MOST), length = some_length(me), end = start + length, from = 0;
    if (action == 2) {
        NEED(!rename(name_of(me, me->name), name_of(me, !me->name)));
        me->name = !me->name;
    } else if (action == 3) {
        NEED(!ftruncate(file, start));
        resize(me, start);
    } else if (action == 4 && !fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start, length)) {
        memset(me->own + start, 0, length);
    } else if (action == 5 && !fallocate(file, 0, start, length)) {
        resize(me, end > me->length ? end : me->length);
    } else if (action == 6 && me->length > 0) {
        int source = open("header", O_RDONLY);
        NEED(pread(source, me->own + start, HEADER, 0) == HEADER && copy_file_range(source, &from, file, &start, MOST, 0) == HEADER);
        NEED(!close(source));
        resize(me, start > me->length ? start : me->length);
    } else {
        for (long at = start, byte = roll(me, 256); at < end; at++) me->own[at] = byte + at * at / 251;
        struct iovec pieces[] = {{me->own + start, length / 3}, {me->own + start + length / 3, length - length / 3}};
        NEED(lseek(file, start, SEEK_SET) == start && writev(file, pieces, 2) == length);
        resize(me, end > me->length ? end : me->length);
    }
    NEED(!close(file));
}

// All threads write the same bytes.
static void write_header(void) {
    char header[HEADER];
    int file = open("header", O_WRONLY | O_CREAT, 0644);
    memset(header, 'h', HEADER);
    NEED(write(file, header, HEADER) == HEADER && !close(file));
}

static void *work(void *argument) {
    struct Thread *me = argument;
    int table = open("table", O_RDWR), log = open("log", O_WRONLY | O_APPEND);
    write_header();
    NEED(!close(creat(name_of(me, 0), 0644)));
    for (int calls = 1, stops = 0; !stops; calls++) {
        int action = roll(me, 20);
        if (action < 5) raise_bytes(me, table, action == 0);
        else if (action < 10) add_line(me, log, 0);
        else if (action < 12) add_line(me, shared_offset, 1);
        else if (action < 13) write_header();
        else change_own(me);
        if (calls % FIRST_CALLS == 0) {
            pthread_mutex_lock(&mutex);
            if (calls == FIRST_CALLS && ++ready == THREADS) fputs("at one\n", stderr);
            stops = is_over;
            pthread_mutex_unlock(&mutex);
        }
    }
    NEED(!close(table) && !close(log));
    return NULL;
}

static void check_lines(const char *name, int which) {
    FILE *file = fopen(name, "r");
    long counts[THREADS] = {0}, count;
    char *line = NULL;
    size_t room = 0;
    for (int number, head; getline(&line, &room, file) > 0;) {
        if (line[0] == '!') continue;
        NEED(sscanf(line, "%d %ld%n", &number, &count, &head) == 2 && number >= 0 && number < THREADS && count == counts[number]++);
        NEED(!strcmp(line + head + 1 + strspn(line + head + 1, (char[]){'a' + number, 0}), "\n"));
    }
    for (int it = 0; it < THREADS; it++) NEED(counts[it] == threads[it]->lines[which]);
}

static void check(void) {
    static unsigned char now[2][SIZE], own[2 * MOST];
    NEED(read(open("table", O_RDONLY), now[0], SIZE) == SIZE && read(open("image", O_RDONLY), now[1], SIZE) == SIZE);
    for (long at = 0; at < SIZE; at++) {
        const struct Thread *its = threads[at / STRIPE % THREADS];
        NEED(at % STRIPE >= STRIPE - GAP || (now[0][at] == its->table[at] && now[1][at] == its->image[at]));
    }
    for (int it = 0; it < THREADS; it++) {
        const struct Thread *its = threads[it];
        NEED(read(open(name_of(its, its->name), O_RDONLY), own, sizeof own) == its->length && !memcmp(own, its->own, its->length));
        NEED(access(name_of(its, !its->name), F_OK));
    }
    check_lines("log", 0);
    check_lines("lines", 1);
}

int main(int argc, char **argv) {
    pthread_t ids[THREADS];
    NEED(argc == 2 && (shared_offset = open("lines", O_WRONLY | O_CREAT | O_EXCL, 0644)) >= 0);
    NEED((image = mmap(NULL, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, open("image", O_RDWR), 0)) != MAP_FAILED);
    for (int it = 0; it < THREADS; it++) {
        NEED(threads[it] = calloc(1, sizeof *threads[it]));
        threads[it]->number = it;
        threads[it]->seed = strtoul(argv[1], NULL, 10) * THREADS + it;
        NEED(!pthread_create(&ids[it], NULL, work, threads[it]));
    }
    while (access("one", F_OK)) usleep(10000);
    pthread_mutex_lock(&mutex);
    is_over = 1;
    pthread_mutex_unlock(&mutex);
    for (int it = 0; it < THREADS; it++) NEED(!pthread_join(ids[it], NULL));
    check();
    puts("right");
}
