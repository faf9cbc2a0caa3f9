/* Three threads play each story in a folder of its own. An argument chooses one. */
#include "common.h"
#include <dirent.h>
#include <omp.h>
enum { THREADS = 3, ROUNDS = 6, LINES = 30, RECORD = 100 };

#define EXPECT(ok) ((ok) || printf("WRONG %s: thread %d, line %d: %s\n", __func__, me, __LINE__, #ok))
#define FORMAT(...) ({ static __thread char text[99]; sprintf(text, __VA_ARGS__); text; })

static void meet(void) {
    #pragma omp barrier
}
static long size_of(const char *name) { struct stat s; return stat(name, &s) ? -1 : s.st_size; }
static void put(const char *name, int value) {
    int file = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0644);
    NEED(write(file, &value, sizeof value) == sizeof value && !close(file));
}
static int value_in(int file) { int value; return pread(file, &value, sizeof value, 0) == sizeof value ? value : -1; }
static int value_of(const char *name) { int file = open(name, O_RDONLY), value = value_in(file); return close(file), value; }

/* Nothing is synced or closed. */
static void unsynced(int me) {
    int file = open("field", O_RDWR | O_CREAT, 0644);
    for (int round = 1; round <= ROUNDS; round++, meet()) {
        if (round % THREADS == me) NEED(pwrite(file, &round, sizeof round, 0) == sizeof round);
        meet();
        EXPECT(value_in(file) == round);
    }
    close(file);
}

static void sizes(int me) {
    int file = open("growing", O_RDWR | O_CREAT, 0644);
    struct stat s;
    for (int round = 1; round <= 3 * ROUNDS; round++, meet()) {
        if (round % THREADS == me) NEED(round % 2 ? pwrite(file, "x", 1, round - 1) == 1 : !ftruncate(file, round));
        meet();
        if (round <= ROUNDS) EXPECT(size_of("growing") == round);
        else if (round <= 2 * ROUNDS) EXPECT(!fstat(file, &s) && s.st_size == round);
        else EXPECT(lseek(file, 0, SEEK_END) == round);
    }
    close(file);
}

static void appends_without_a_lock(int me) {
    int file = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644);
    meet();
    for (int line = 0; line < LINES; line++) NEED(write(file, "line\n", 5) == 5);
    meet();
    EXPECT(size_of("log") == THREADS * LINES * 5);
    close(file);
}

/* Each thread uses the next one's stream, so deputies make the calls. */
static void appends_to_anothers_stream(int me) {
    static FILE *streams[THREADS];
    streams[me] = fopen("log", "a");
    meet();
    for (int line = 0; line < LINES; line++) NEED(fputs("line\n", streams[(me + 1) % THREADS]) >= 0 && !fflush(streams[(me + 1) % THREADS]));
    for (int line = 0; line < LINES; line++) NEED(write(fileno(streams[(me + 1) % THREADS]), "line\n", 5) == 5);
    meet();
    EXPECT(size_of("log") == 2 * THREADS * LINES * 5);
    fclose(streams[me]);
}

static void records_in_one_page(int me) {
    char all[LINES * RECORD];
    int file = open("traces", O_RDWR | O_CREAT, 0644), wrong = 0;
    NEED(!ftruncate(file, sizeof all) && read(file, all, sizeof all) == sizeof all);
    meet();
    for (int record = me; record < LINES; record += THREADS)
        NEED(pwrite(file, memset(all, 1 + record, RECORD), RECORD, record * RECORD) == RECORD);
    NEED(!close(file));
    meet();
    NEED(read(file = open("traces", O_RDONLY), all, sizeof all) == sizeof all && !close(file));
    for (int at = 0; at < sizeof all; at++) wrong += all[at] != 1 + at / RECORD;
    EXPECT(!wrong);
}

static void absent_names(int me) {
    for (int round = 0; round < ROUNDS; round++, meet()) {
        EXPECT(access(FORMAT("%d/result", round), F_OK) == -1);
        meet();
        if (round % THREADS == me) NEED(!mkdir(FORMAT("%d", round), 0755));
        meet();
        EXPECT(size_of(FORMAT("%d", round)) >= 0 && size_of(FORMAT("%d/result", round)) == -1);
        meet();
        if ((round + 1) % THREADS == me) put(FORMAT("%d/result", round), round);
        meet();
        EXPECT(value_of(FORMAT("%d/result", round)) == round);
        meet();
        if (round % THREADS == me) NEED(!unlink(FORMAT("%d/result", round)));
        meet();
        EXPECT(size_of(FORMAT("%d/result", round)) == -1);
    }
}

static void replaced_by_rename(int me) {
    for (int round = 0, old = -1; round < ROUNDS; round++, meet()) {
        if (round % THREADS == me) put("new", round), ({ NEED(!rename("new", "model")); });
        meet();
        EXPECT(value_of("model") == round);
        if (old >= 0) EXPECT(value_in(old) == round - 1), close(old);
        old = round + 1 < ROUNDS && (round + 1) % THREADS != me ? open("model", O_RDONLY) : -1;
    }
}

static void removed_while_open(int me) {
    int file = open("scratch", O_RDWR | O_CREAT, 0644);
    meet();
    if (me == 1) NEED(!unlink("scratch") && !close(file));
    meet();
    if (me == 0) EXPECT(pwrite(file, &(int){7}, sizeof(int), 0) == sizeof(int));
    meet();
    if (me != 1) EXPECT(value_in(file) == 7), close(file);
}

static void modes(int me) {
    struct stat s;
    if (me == 0) put("file", 0);
    for (int round = 0; round < ROUNDS; round++) {
        meet();
        if (round % THREADS == me) NEED(!chmod("file", 0600 + round));
        meet();
        EXPECT(!stat("file", &s) && (s.st_mode & 0777) == 0600 + round);
    }
}

static void views(int me) {
    static volatile int *view;
    int file = open("table", O_RDWR | O_CREAT, 0644);
    if (me == 0) NEED(!ftruncate(file, 4096) && (view = mmap(0, 4096, PROT_READ, MAP_SHARED, file, 0)) != MAP_FAILED);
    for (int round = 1; round <= ROUNDS; round++) {
        meet();
        if (round % THREADS == me) NEED(pwrite(file, &round, sizeof round, 0) == sizeof round);
        meet();
        EXPECT(*view == round);
    }
    meet();
    if (me == 0) munmap((void *)view, 4096);
    close(file);
}

/* The name was absent where it is mapped, and the mapping is all that keeps the file when that is removed. */
static void mapped_elsewhere(int me) {
    static int file, *mapping;
    EXPECT(size_of("mapped") == -1);
    meet();
    if (me == 0) NEED(!ftruncate(file = open("mapped", O_RDWR | O_CREAT, 0644), 4096));
    meet();
    if (me == 1) NEED((mapping = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)) != MAP_FAILED && !close(file));
    meet();
    if (me == 2) NEED(!unlink("mapped"));
    meet();
    if (me == 1) *mapping = 7, EXPECT(!msync(mapping, 4096, MS_SYNC) && !munmap(mapping, 4096));
}

static void children(int me) {
    int file = open("input", O_RDWR | O_CREAT, 0644);
    EXPECT(size_of("output") == -1);
    meet();
    if (me == 1) NEED(write(file, &(int){7}, sizeof(int)) == sizeof(int));
    meet();
    if (me == 0) NEED(!system("cat input >output"));
    meet();
    EXPECT(value_of("output") == 7);
    close(file);
}

#define STORY(name) {#name, name}
static const struct { char *name; void (*play)(int); } stories[] = {
    STORY(unsynced), STORY(sizes), STORY(appends_without_a_lock), STORY(appends_to_anothers_stream), STORY(records_in_one_page),
    STORY(absent_names), STORY(replaced_by_rename), STORY(removed_while_open), STORY(modes), STORY(views), STORY(mapped_elsewhere),
    STORY(children),
};

int main(int argc, char **argv) {
    for (int index = 0; index < sizeof stories / sizeof *stories; index++) {
        if (argc > 1 && strcmp(argv[1], stories[index].name)) continue;
        NEED(!chdir(mkdtemp((char[]){"storyXXXXXX"})));
        #pragma omp parallel num_threads(THREADS)
        stories[index].play(omp_get_thread_num());
        NEED(!chdir(".."));
    }
    #pragma omp parallel num_threads(THREADS)
    fprintf(fopen("at-exit", "a"), "thread %d\n", omp_get_thread_num());
    ANSWER(1, "every story has its native answer");
}
