/* Several mappings of one file, and children that use it. */
#include "stories.h"
#include <spawn.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/wait.h>

enum { PAGE = 4096, LARGE = 257 << 20, WRITABLE = PROT_READ | PROT_WRITE, PAGES = 12, INHERITED = 20 };
static int file, there[2], back[2];
static char self[PAGE];
static pthread_barrier_t barrier;

static volatile char *map(size_t bytes, int access, int flags, off_t offset) {
    char *start = mmap(NULL, bytes, access, flags, file, offset);
    CHECK(start != MAP_FAILED);
    return start;
}

/* Adds to the second page of the inherited file, by a call or by a mapping that lasts only for that. */
static void change_inherited(int by_call) {
    file = INHERITED;
    volatile char *page = map(PAGE, WRITABLE, MAP_SHARED, PAGE), next = *page + 1;
    if (by_call) CHECK(pwrite(file, (char *)&next, 1, PAGE) == 1);
    else *page = next;
    CHECK(munmap((char *)page, PAGE) == 0 && write(1, "!", 1) == 1);
}

/* Takes orders by pipe, and maps the file only once it is told to add to it. */
static int help(const char *name) {
    volatile char *counter = NULL;
    for (char order; read(0, &order, 1) == 1;) {
        if (order == '.') continue;
        if (order == 'w' || order == 's') {
            change_inherited(order == 'w');
            continue;
        }
        if (!counter) file = open(name, O_RDWR), counter = map(1, WRITABLE, MAP_SHARED, 0);
        ++*counter;
        if (order == 'b') munmap((char *)counter, 1), close(file), counter = NULL;
        CHECK(write(1, &order, 1) == 1);
    }
    return 0;
}

static pid_t start_helper(char *name) {
    pid_t helper;
    posix_spawn_file_actions_t actions;
    CHECK(pipe2(there, O_CLOEXEC) == 0 && pipe2(back, O_CLOEXEC) == 0);
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, there[0], 0), posix_spawn_file_actions_adddup2(&actions, back[1], 1);
    CHECK(posix_spawn(&helper, self, &actions, NULL, (char *[]){self, "helper", name, NULL}, environ) == 0);
    return helper;
}

static void ask(char order) { CHECK(write(there[1], &order, 1) == 1 && (order == '.' || read(back[0], &order, 1) == 1)); }

static void dismiss(pid_t helper) { CHECK(close(there[1]) == 0 && waitpid(helper, NULL, 0) == helper); }

/* Each thread counts in its own byte of each page, through mappings that come and go. */
static void *shuffle(void *number) {
    unsigned seed = (long)number;
    char counts[PAGES] = {0};
    for (int turn = 0; turn < 12; turn++) {
        int first = rand_r(&seed) % PAGES, count = 1 + rand_r(&seed) % (PAGES - first), stores = rand_r(&seed) % 3;
        int own = open("data", stores ? O_RDWR : O_RDONLY);
        char *part = mmap(NULL, count * PAGE, stores ? WRITABLE : PROT_READ, MAP_SHARED, own, first * PAGE);
        CHECK(part != MAP_FAILED && close(own) == 0);
        for (int i = 0; i < count; i++) {
            CHECK(part[i * PAGE + (long)number] == counts[first + i]);
            if (stores) part[i * PAGE + (long)number] = ++counts[first + i];
        }
        CHECK(munmap(part, count * PAGE) == 0);
    }
    return NULL;
}

static void *outlast(void *unused) {
    CHECK(mmap(NULL, PAGE, is("flock-reading") ? PROT_READ : WRITABLE, MAP_SHARED, open("data", O_RDWR), PAGE) != MAP_FAILED);
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    return unused;
}

int main(int argc, char **argv) {
    if (strcmp(argv[1], "helper") == 0) return help(argv[2]);
    CHECK(realpath(argv[0], self));
    handle_deaths();
    begin(argc, argv);
    CHECK((file = open("data", O_RDWR | O_CREAT, 0644)) >= 0 && ftruncate(file, 2 * PAGE) == 0);
    if (is("grown")) {
        volatile char *low = map(2 * PAGE, WRITABLE, MAP_SHARED, 0);
        CHECK(ftruncate(file, LARGE) == 0);
        volatile char *high = map(LARGE - PAGE, WRITABLE, MAP_SHARED, PAGE);
        low[PAGE] = 42;
        printf("%d\n", high[0]);
    } else if (is("header")) {
        volatile char *all = map(2 * PAGE, WRITABLE, MAP_SHARED, 0), *head = map(PAGE, WRITABLE, MAP_SHARED, 0);
        for (size_t size = 2 * PAGE; size < 64 * PAGE; size *= 2) {
            CHECK(ftruncate(file, 2 * size) == 0 && (all = mremap((char *)all, size, 2 * size, MREMAP_MAYMOVE)) != MAP_FAILED);
            all[2 * size - 1] = ++*head;
            printf("%d %d\n", all[0], all[size - 1]);
        }
    } else if (is("sliding")) {
        /* Far more than the job's memory in all, beside a part that stays. */
        enum { STEP = 8 << 20, STEPS = 40 };
        volatile char *head = map(PAGE, WRITABLE, MAP_SHARED, 0);
        CHECK(ftruncate(file, (STEPS + 2) * STEP) == 0);
        for (int step = 1; step <= STEPS; step++) {
            volatile char *part = map(STEP + PAGE, WRITABLE, MAP_SHARED, step * STEP);
            *head = part[STEP] = part[0] + 1;
            CHECK(munmap((char *)part, STEP + PAGE) == 0);
        }
    } else if (is("shuffled")) {
        CHECK(ftruncate(file, PAGES * PAGE) == 0);
        return team(shuffle), 0;
    } else if (is("flock") || is("flock-reading")) {
        pthread_barrier_init(&barrier, NULL, 2);
        volatile char *own = map(PAGE, is("flock") ? WRITABLE : PROT_READ, MAP_SHARED, 0);
        pthread_t other = start(outlast, NULL);
        pthread_barrier_wait(&barrier);
        CHECK(flock(file, LOCK_EX) == 0 && munmap((char *)own, PAGE) == 0 && close(file) == 0);
        printf("%d\n", flock(file = open("data", O_RDWR), LOCK_EX | LOCK_NB));
        pthread_barrier_wait(&barrier), finish(other);
    } else if (is("turns") || is("brief-turns") || is("late-turns") || is("late-brief-turns")) {
        size_t bytes = is("turns") ? LARGE : 16 << 20;
        CHECK(ftruncate(file, bytes) == 0);
        volatile char *counter = map(bytes, WRITABLE, MAP_SHARED, 0);
        pid_t helper = start_helper("data");
        for (int i = 0; i < 20 && strstr(story, "late"); i++) ask('.');
        for (int i = 0; i < (is("turns") ? 2 : 12); i++) ++*counter, ask(strstr(story, "brief") ? 'b' : 'a');
        dismiss(helper);
        printf("%d\n", *counter);
    } else if (is("inherited") || is("inherited-in-memory")) {
        if (!is("inherited")) file = memfd_create("data", 0);
        CHECK(ftruncate(file, 0) == 0 && ftruncate(file, 20 << 20) == 0 && dup2(file, INHERITED) == INHERITED);
        volatile char *data = map(20 << 20, WRITABLE, MAP_SHARED, 0);
        pid_t helper = start_helper("data");
        for (char turn = 1, answer; turn <= 24; turn++) {
            for (int i = 0; i < 4; i++) CHECK(access("data", F_OK) == 0);
            CHECK(write(there[1], turn % 2 ? "w" : "s", 1) == 1);
            /* Its call may fall within any of these write-backs. */
            for (int i = 0; i < 20 && turn % 2; i++) data[(2 + i) * PAGE]++, ask('.');
            CHECK(read(back[0], &answer, 1) == 1 && data[PAGE] == turn);
        }
        dismiss(helper);
    } else if (is("untold")) {
        /* A thread's name is no sign, and the program never waits. */
        volatile char *counter = map(PAGE, WRITABLE, MAP_SHARED, 0);
        FILE *child = popen("until grep -qs stored /proc/$PPID/task/*/comm; do sleep 0.01; done; printf b 1<>data; : >written", "r");
        CHECK(child && (*counter = 'a') && prctl(PR_SET_NAME, "stored") == 0);
        while (access("written", F_OK)) {}
        CHECK(pclose(child) == 0);
        printf("%c\n", *counter);
    } else if (is("cued")) {
        volatile char *counter = map(PAGE, WRITABLE, MAP_SHARED, 0);
        FILE *child = popen("until [ -d stored ]; do sleep 0.01; done; printf b 1<>data; mkdir written", "r");
        CHECK(child && (*counter = 'a'));
        cue("stored"), await_cue("written");
        CHECK((*counter = 'c') && fgetc(child) == EOF && pclose(child) == 0);
        printf("%c\n", *counter);
    } else if (is("streams")) {
        /* A pass over the mapping for each call would never end. */
        CHECK(ftruncate(file, 64 << 20) == 0);
        volatile char *output = map(64 << 20, WRITABLE, MAP_SHARED, 0);
        FILE *from = popen("head -c 4000000 /dev/zero", "r"), *to = popen("wc -c", "w");
        for (char trace[1000]; fread(trace, sizeof trace, 1, from);) output[0]++, fwrite(trace, sizeof trace, 1, to);
        CHECK(pclose(from) == 0 && pclose(to) == 0 && system("od -An -tu1 -N1 data") == 0);
    } else if (is("two-children") || is("in-memory")) {
        char name[] = "/dev/shm/windows-XXXXXX";
        if (is("in-memory")) CHECK((file = mkstemp(name)) >= 0 && ftruncate(file, 1) == 0);
        volatile char *view = map(5 << 20, PROT_READ, MAP_PRIVATE, 0);
        pid_t helper = start_helper(is("in-memory") ? name : "data");
        ask('a');
        /* Its next store moves no time, and by then that one is old. */
        CHECK(system("sleep 2.1") == 0);
        ask('a'), dismiss(helper);
        CHECK(!is("in-memory") || unlink(name) == 0);
        printf("%d\n", *view);
    } else if (is("locked") || is("unlocked") || is("renamed")) {
        CHECK(close(file) == 0 && (file = open("data", O_RDONLY)) >= 0);
        volatile char *view = map(1, PROT_READ, is("renamed") ? MAP_SHARED : MAP_PRIVATE, 0);
        CHECK(close(file) == 0 && (file = open("data", O_WRONLY)) >= 0);
        CHECK(is("renamed") ? system("mv data table") == 0 : lockf(file, F_LOCK, 0) == 0);
        CHECK(!is("unlocked") || lockf(file, F_ULOCK, 0) == 0);
        CHECK(system("printf b 1<>$(ls)") == 0 && printf("%d\n", *view) > 0);
    } else {
        CHECK(!"a story");
    }
    return ftruncate(file, 2 * PAGE);
}
