/* Files that are mapped for reading. The second argument has words that vary the story. */
#include "stories.h"
#include <sys/uio.h>
#include <sys/wait.h>

enum { PAGE = 4096, TURNS = 3 };
static const char *manner;
static size_t bytes;
static int writing;
static char *view;
static pthread_barrier_t barrier;

static int has(const char *word) { return strstr(manner, word) != NULL; }

static size_t place_of(long thread) { return bytes / TEAM * thread + 2 * PAGE - 1; }

static void *map(void *unused) {
    int file = open("survey", is("protected") ? O_RDWR : O_RDONLY);
    char *start = mmap(NULL, bytes, PROT_READ, has("private") ? MAP_PRIVATE : MAP_SHARED, file, 0);
    CHECK(start != MAP_FAILED && close(file) == 0);
    return start;
}

static void *read_parts(void *unused) {
    char *own = has("each") ? map(NULL) : view;
    for (long i = 0; i < TEAM; i++) CHECK(strcmp(own + place_of(i), "true") == 0);
    /* More pieces than a process keeps. */
    for (size_t i = 1; i < 300 && !unused; i++) CHECK(own[bytes / 300 * i] == 0);
    CHECK(own[place_of(0)] == 't' && (own == view || munmap(own, bytes) == 0));
    return NULL;
}

/* Each thread writes its place, and must then find what its neighbour has written. */
static void *write_and_read(void *number) {
    long me = (long)number, next = (me + 1) % TEAM;
    CHECK(view[place_of(next)] == 't');
    for (char turn = 1; turn <= TURNS; turn++) {
        pthread_barrier_wait(&barrier);
        CHECK(pwrite(writing, &turn, 1, place_of(me)) == 1);
        pthread_barrier_wait(&barrier);
        CHECK(view[place_of(next)] == turn);
    }
    return NULL;
}

/* The mapping is made writable while all use it. A thread's next use is an atomic one, or a mutex's. */
static void *store_later(void *number) {
    struct { pthread_mutex_t mutex; long locked, atomic; } *head = (void *)view;
    CHECK(view[place_of(1)] == 't');
    pthread_barrier_wait(&barrier);
    if ((long)number == 1 && is("protected")) CHECK(mprotect(view, bytes, PROT_READ | PROT_WRITE) == 0);
    else for (int i = 0; i < 1000; i++) CHECK(((volatile char *)view)[place_of(1)] == 't');
    if (is("mapped-again")) head = (void *)map_file("survey", bytes);
    pthread_barrier_wait(&barrier);
    for (long i = (long)number; i < (long)number + 10; i++) {
        if (i % 2) __atomic_fetch_add(&head->atomic, 1, __ATOMIC_SEQ_CST);
        else pthread_mutex_lock(&head->mutex), head->locked++, pthread_mutex_unlock(&head->mutex);
    }
    pthread_barrier_wait(&barrier);
    head = (void *)view;
    CHECK(head->locked == 5 * TEAM && head->atomic == 5 * TEAM);
    return NULL;
}

/* Threads that have one mutex at different addresses wake each other only if it is of the kind that processes share. */
static void write_shared_mutex(void) {
    pthread_mutexattr_t kind;
    static pthread_mutex_t mutex;
    CHECK(pthread_mutexattr_init(&kind) == 0 && pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED) == 0);
    CHECK(pthread_mutex_init(&mutex, &kind) == 0 && pwrite(writing, &mutex, sizeof mutex, 0) == sizeof mutex);
}

/* Each way is its thread's first use of the mapping. */
static void *hand_over(void *way) {
    char *text = view + place_of(2);
    int status;
    FILE *stream;
    switch ((long)way) {
    case 0: CHECK(write(creat("written", 0644), text - PAGE, 3 * PAGE) == 3 * PAGE); break;
    case 1: CHECK(pwrite(writing, text, 4, 0) == 4 && view[3] == 'e'); break;
    case 2: CHECK(writev(creat("gathered", 0644), (struct iovec[]){{"<", 1}, {text, 4}}, 2) == 5); break;
    case 3: CHECK(creat(text, 0644) >= 0); break;
    case 4: CHECK((stream = fopen("streamed", "w")) && fwrite(text, PAGE, 9, stream) == 9 && fclose(stream) == 0); break;
    case 5: CHECK(write(1, text, 4) == 4); break;
    case 6: CHECK(printf("%s\n", text) > 0 && fflush(stdout) == 0); break;
    case 7:
        if (fork() == 0) execlp(text, text, NULL), _exit(1);
        CHECK(wait(&status) > 0 && status == 0);
    }
    return NULL;
}

int main(int argc, char **argv) {
    handle_deaths();
    begin(argc, argv);
    manner = argv[argc - 1];
    bytes = has("vast") ? 100L << 30 : 1 << 20;
    pthread_barrier_init(&barrier, NULL, TEAM);
    CHECK((writing = creat("survey", 0644)) >= 0 && ftruncate(writing, bytes) == 0);
    for (long i = 0; i < TEAM; i++) CHECK(pwrite(writing, "true", 4, place_of(i)) == 4);
    if (is("mapped-again")) write_shared_mutex();
    if (!has("each")) view = has("loader") ? finish(start(map, NULL)) : map(NULL);
    if (has("removed")) CHECK(unlink("survey") == 0);
    if (has("renamed")) CHECK(rename("survey", "moved") == 0 && creat("survey", 0644) >= 0);
    if (is("read")) team(read_parts);
    else if (is("written")) team(write_and_read);
    else if (is("protected") || is("mapped-again")) team(store_later);
    else if (is("buffers")) for (long way = 0; way < 8; way++) finish(start(hand_over, (void *)way));
    else CHECK(!"a story");
    CHECK(!view || munmap(view, bytes) == 0);
    if (has("vast")) CHECK(ftruncate(writing, PAGE) == 0);
    return 0;
}
