/* Threads take turns at random calls on streams, descriptors and mappings, and one of them ends the program in a random way.
   The argument is the seed. With a second, only main crashes.
   The result of every call goes to the file "trace". /dev/full stands for a full disk. */
#include "stories.h"
#include <semaphore.h>

enum { THREADS = 4, SLOTS = 3, PAGE = 4096, MAPPED = 3 * PAGE, MOST = 20000 };
enum { BY_MUTEX, BY_CONDITION, BY_SEMAPHORE, BY_PIPE, WAYS };
enum { RETURN, EXIT, RAW_EXIT, QUICK_EXIT, EXIT_IN_HANDLER, ABORT, FAULT, TERMINATION, ENDINGS };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static sem_t semaphores[THREADS];
static int pipes[THREADS][2], turn, way, ending, trace, only_main_crashes;

/* These belong to whoever has the turn. */
static uint64_t dice;
static int steps_left;
static struct { FILE *file; int is_full, last; } streams[SLOTS];
static int descriptors[SLOTS];
static char *mappings[SLOTS], bytes[MOST + 1];

static long below(long limit) {
    dice = dice * 6364136223846793005u + 1442695040888963407u;
    return (dice >> 33) % limit;
}

static long some_length(void) { return 1 + below((long[]){8, 300, MOST}[below(3)]); }

/* Text, or any bytes. It ends with a zero. */
static char *some_bytes(long length, int is_text) {
    for (long i = 0; i < length; i++) bytes[i] = !is_text ? below(256) : below(40) ? 'a' + below(26) : '\n';
    bytes[length] = 0;
    return bytes;
}

static long hash(const char *start, long length) {
    unsigned long sum = length;
    for (long i = 0; i < length; i++) sum = sum * 31 + (unsigned char)start[i];
    return sum >> 1;
}

static long note(const char *call, long result) {
    CHECK(dprintf(trace, "%d: %s gave %ld\n", steps_left, call, result) > 0);
    return result;
}

#define NOTE(call) note(#call, (long)(call))

static void use_stream(int slot) {
    FILE *file = streams[slot].file;
    long length = some_length(), choice = below(16), offset = below(MOST);
    if (!file) {
        char name[] = {'s', '0' + slot, 0};
        streams[slot].is_full = below(4) == 0, streams[slot].last = 0;
        const char *mode = (const char *[]){"w+", "a+", "r+"}[below(3)];
        NOTE((streams[slot].file = streams[slot].is_full ? fopen("/dev/full", "w") : fopen(name, mode)) != NULL);
        if (streams[slot].file && below(3) == 0) NOTE(setvbuf(streams[slot].file, NULL, below(2) ? _IONBF : _IOLBF, 0));
        return;
    }
    /* C wants a seek between a write and a read. */
    int direction = choice < 5 ? 'w' : choice < 9 ? 'r' : 0;
    if (direction == 'r' && streams[slot].is_full) return;
    if (direction && streams[slot].last && direction != streams[slot].last) NOTE(fseek(file, 0, SEEK_CUR));
    if (direction) streams[slot].last = direction;
    switch (choice) {
    case 0: case 1: NOTE(fwrite(some_bytes(length, 0), 1, length, file) == (size_t)length); break;
    case 2: NOTE(fputs(some_bytes(length, 1), file) >= 0); break;
    case 3: NOTE(fprintf(file, "%s", some_bytes(length % 100, 1))); break;
    case 4: NOTE(fputc(length, file)); break;
    case 5: case 6: NOTE(hash(bytes, fread(bytes, 1, length, file))); break;
    case 7: NOTE(fgets(bytes, 2 + length % 200, file) ? hash(bytes, strlen(bytes)) : -1); break;
    case 8: if (NOTE(length = getc(file)) != EOF && offset % 2) NOTE(ungetc(length, file)); break;
    case 9: NOTE(fseek(file, offset, SEEK_SET)); break;
    case 10: if (offset % 2) rewind(file); else NOTE(fseek(file, 0, SEEK_END)); break;
    case 11: if (!streams[slot].is_full) NOTE(ftell(file)); break;
    case 12: NOTE(feof(file) != 0), NOTE(ferror(file) != 0); break;
    case 13: clearerr(file); break;
    case 14: NOTE(fflush(offset % 4 ? file : NULL)); break;
    case 15: NOTE(fclose(file)), streams[slot].file = NULL; break;
    }
}

/* A mapped file keeps its length, since a touch beyond its end is a crash. */
static void use_descriptor(int slot) {
    char name[] = {'d', '0' + slot, 0}, *mapping = mappings[slot];
    int file = descriptors[slot];
    long offset = below(MAPPED), length = some_length() % (MAPPED - offset);
    if (!file) {
        CHECK((file = descriptors[slot] = open(name, O_RDWR | O_CREAT | (below(4) ? 0 : O_TRUNC), 0644)) > 0);
        NOTE(ftruncate(file, MAPPED));
        return;
    }
    switch (below(16)) {
    case 0: NOTE(pwrite(file, some_bytes(length, 0), length, offset)); break;
    case 1: for (int i = 0; i < 6; i++) NOTE(write(file, some_bytes(length / 6, 0), length / 6)); break;
    case 2: NOTE(hash(bytes, pread(file, bytes, length, offset))); break;
    case 3: NOTE(hash(bytes, read(file, bytes, length))); break;
    case 4: NOTE(lseek(file, offset, SEEK_SET)); break;
    case 5: NOTE(below(2) ? ftruncate(file, offset) : truncate(name, offset)), NOTE(ftruncate(file, MAPPED)); break;
    case 6: NOTE(close(file)), descriptors[slot] = 0; break;
    case 7: NOTE(below(2) ? fdatasync(file) : lockf(file, F_TLOCK, length)); break;
    case 8: if (mapping) NOTE(msync(mapping, MAPPED, below(2) ? MS_ASYNC : MS_INVALIDATE)); break;
    case 9: if (mapping) NOTE(munmap(mapping, MAPPED)), mappings[slot] = NULL; break;
    case 10: case 11: if (mapping) NOTE(hash(mapping, MAPPED)); break;
    default:
        if (!mapping) mapping = mappings[slot] = mmap(NULL, MAPPED, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        memcpy(mapping + offset, some_bytes(length, 0), length);
    }
}

static void print(void) {
    long length = some_length();
    switch (below(4)) {
    case 0: NOTE(fwrite(some_bytes(length, 0), 1, length, stdout)); break;
    case 1: NOTE(printf("%s", some_bytes(length, 1))); break;
    case 2: NOTE(fflush(stdout)); break;
    case 3: NOTE(fflush(stdout)), NOTE(write(STDOUT_FILENO, some_bytes(length, 1), length)); break;
    }
}

static void exit_at_once(int signal) { _exit(3); }

/* Output is flushed whenever a thread synchronises, so more of it than natively would outlast a crash. */
static void end(void) {
    if (ending > EXIT) fflush(stdout);
    switch (ending) {
    case RAW_EXIT: _exit(0);
    case QUICK_EXIT: quick_exit(0);
    case EXIT_IN_HANDLER: signal(SIGUSR1, exit_at_once), raise(SIGUSR1);
    case ABORT: abort();
    case FAULT: *(volatile int *)(intptr_t)steps_left = 0;
    case TERMINATION: raise(SIGTERM);
    default: exit(0);
    }
}

static void await_turn(int me) {
    char byte;
    if (way == BY_SEMAPHORE) sem_wait(&semaphores[me]);
    if (way == BY_PIPE) CHECK(read(pipes[me][0], &byte, 1) == 1);
    if (way > BY_CONDITION) return;
    pthread_mutex_lock(&mutex);
    while (turn != me) {
        if (way == BY_CONDITION) pthread_cond_wait(&changed, &mutex);
        else pthread_mutex_unlock(&mutex), usleep(1000), pthread_mutex_lock(&mutex);
    }
    pthread_mutex_unlock(&mutex);
}

static void give_turn(int next) {
    if (way == BY_SEMAPHORE) sem_post(&semaphores[next]);
    if (way == BY_PIPE) CHECK(write(pipes[next][1], "", 1) == 1);
    if (way > BY_CONDITION) return;
    pthread_mutex_lock(&mutex);
    turn = next;
    if (way == BY_CONDITION) pthread_cond_broadcast(&changed);
    pthread_mutex_unlock(&mutex);
}

/* Only main returns. */
static void *play(void *number) {
    for (int me = (long)number;; give_turn(below(THREADS))) {
        await_turn(me);
        for (int count = 1 + below(5); count > 0 && steps_left > 0; count--, steps_left--) {
            long kind = below(7), slot = below(SLOTS);
            if (kind < 3) use_stream(slot);
            else if (kind < 6) use_descriptor(slot);
            else print();
        }
        int is_mains = ending == RETURN || (ending >= ABORT && only_main_crashes);
        if (steps_left == 0 && me == 0 && ending == RETURN) return NULL;
        if (steps_left == 0 && (me == 0 || !is_mains)) end();
    }
}

int main(int argc, char **argv) {
    begin(argc, argv);
    only_main_crashes = argc > 2;
    dice = strtoull(argv[1], NULL, 10) * 0x9e3779b97f4a7c15u;
    way = below(WAYS), ending = below(ENDINGS), steps_left = 20 + below(200);
    trace = open("trace", O_WRONLY | O_CREAT, 0644);
    NOTE(way), NOTE(ending);
    for (int i = 0; i < THREADS; i++) CHECK(sem_init(&semaphores[i], 0, 0) == 0 && pipe(pipes[i]) == 0);
    for (long i = 1; i < THREADS; i++) start(play, (void *)i);
    give_turn(0);
    play(0);
    return 0;
}
