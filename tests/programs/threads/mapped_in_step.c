/* A mapping and its file agree, whoever uses the file and by whatever way. */
#include "stories.h"
#include <linux/aio_abi.h>
#include <semaphore.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/syscall.h>
#include <sys/wait.h>

enum { PAGE = 4096, RECORD = 64, EACH = 60, BYTES = TEAM * EACH * RECORD, TURNS = 10 };
static int file;
static volatile char *mapping;
static FILE *duplicate;
static char self[PAGE];
static pthread_barrier_t barrier;

static char *map(int file, size_t bytes, int access, int flags) {
    char *start = mmap(NULL, bytes, access, flags, file, 0);
    CHECK(start != MAP_FAILED);
    return start;
}

static int count(const volatile char *bytes, int length, char wanted) {
    int found = 0;
    for (int i = 0; i < length; i++) found += bytes[i] == wanted;
    return found;
}

static void *write_records(void *unused) {
    char record[RECORD];
    memset(record, 'w', RECORD);
    pthread_barrier_wait(&barrier);
    for (int i = 0; i < EACH; i++) CHECK((is("pwrite-appends") ? pwrite(file, record, RECORD, 0) : write(file, record, RECORD)) == RECORD);
    return unused;
}

static void *read_records(void *unused) {
    char record[RECORD];
    pthread_barrier_wait(&barrier);
    while (read(file, record, RECORD) == RECORD)
        if (count(record, RECORD, 's') != RECORD) puts("a record lacks its stores");
    return unused;
}

static void *leave_buffered(void *name) {
    FILE *stream = fopen(name, "w+");
    CHECK(stream && fputs("aaaa", stream) >= 0 && fflush(stream) == 0);
    mapping = map(fileno(stream), PAGE, PROT_READ, MAP_SHARED);
    fputs("bbbb", stream);
    return NULL;
}

static void *flush_all(void *unused) { return fflush(NULL), unused; }

static void *map_for_reading(void *unused) {
    CHECK(system("printf a >draft") == 0);
    int reading = open("draft", O_RDONLY);
    mapping = map(reading, 1, PROT_READ, MAP_SHARED);
    char *own = map(reading, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE);
    CHECK(close(reading) == 0 && system("printf b 1<>draft") == 0);
    *own = 'x';
    CHECK(madvise(own, 1, MADV_DONTNEED) == 0);
    printf("%c %c\n", *mapping, *own);
    CHECK(rename("draft", "table") == 0 && system("printf c 1<>table") == 0);
    printf("%c\n", *mapping);
    CHECK(rename("table", "final") == 0);
    return unused;
}

static void *print_both_ways(void *unused) {
    printf("sum: "), fflush(stdout);
    fputs("42\n", duplicate), fflush(duplicate);
    return unused;
}

static void *print_to_both(void *unused) {
    for (int shot = 0; shot < 3; shot++) fprintf(stderr, "shot %d: ", shot), fflush(stderr), printf("%d;", 40 + shot), fflush(stdout);
    return unused;
}

static void *map_nameless(void *unused) {
    CHECK((file = open(".", O_RDWR | O_TMPFILE, 0600)) >= 0 && ftruncate(file, 5) == 0);
    mapping = map(file, 5, PROT_READ | PROT_WRITE, MAP_SHARED);
    return unused;
}

static void *make_in_folder(void *unused) {
    char path[64];
    snprintf(path, sizeof path, "/proc/self/fd/%d/made", file);
    FILE *made = fopen(path, "w");
    CHECK(made && fputs("text", made) >= 0 && fclose(made) == 0 && access(path, F_OK) == 0);
    return unused;
}

static void *map_and_seal(void *unused) {
    CHECK((file = memfd_create("table", MFD_ALLOW_SEALING)) >= 0 && ftruncate(file, 3 * PAGE) == 0);
    CHECK(munmap(map(file, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED), PAGE) == 0);
    CHECK((mapping = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, PAGE)) != MAP_FAILED);
    CHECK(fcntl(file, F_ADD_SEALS, F_SEAL_FUTURE_WRITE) == 0);
    return unused;
}

static void *store_and_read(void *unused) {
    char byte;
    mapping[1]++;
    CHECK(pread(file, &byte, 1, PAGE + 1) == 1 && printf("%d\n", byte) > 0);
    return unused;
}

static void *map_and_close(void *unused) {
    int own = open("data", O_RDWR);
    CHECK(unlink("data") == 0);
    mapping = map(own, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED) + PAGE;
    return close(own), unused;
}

static void *print_and_look(void *unused) {
    CHECK(printf("one ") > 0 && fflush(stdout) == 0 && mapping[0] == 'o');
    CHECK(write(1, "two ", 4) == 4 && mapping[4] == 't');
    return printf("three"), fflush(NULL), unused;
}

static void *update_and_look(void *stream) {
    int appends = is("private-log");
    CHECK(fputs("new", stream) >= 0 && fflush(stream) == 0 && mapping[appends ? 3 : 0] == 'n');
    CHECK(fseek(stream, PAGE, SEEK_SET) == 0 && fputs("far", stream) >= 0 && fseek(stream, 0, SEEK_SET) == 0);
    for (int i = 0; i < 1000; i++) fputs("abc", stream);
    return fclose(stream), NULL;
}

static void *extend(void *reading) {
    static size_t pages = 1;
    CHECK(ftruncate(file, (2 * pages + 1) * PAGE) == 0 && pwrite(file, "w", 1, 2 * pages * PAGE) == 1);
    CHECK((mapping = mremap((char *)mapping, pages * PAGE, 2 * pages * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED);
    pages *= 2;
    printf("%d %d\n", count(mapping, pages * PAGE, 'w'), count(mapping, pages * PAGE, 's'));
    if (!reading) mapping[pages] = mapping[pages * PAGE - 1] = 's';
    return NULL;
}

static void *seal_in_section(void *unused) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    CHECK((file = memfd_create("table", MFD_ALLOW_SEALING)) >= 0 && ftruncate(file, 2 * PAGE) == 0);
    char byte, *view = memset(map(file, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED), 's', 2 * PAGE);
    pthread_mutex_lock(&lock);
    int early = (munmap(view, PAGE), fcntl(file, F_ADD_SEALS, F_SEAL_WRITE));
    int late = (munmap(view + PAGE, PAGE), fcntl(file, F_ADD_SEALS, F_SEAL_WRITE));
    pthread_mutex_unlock(&lock);
    CHECK(pread(file, &byte, 1, PAGE) == 1 && printf("%d %d %c\n", early, late, byte) > 0);
    return unused;
}

static void *fill(void *unused) { return memset((char *)mapping, 'x', 256 * PAGE), unused; }

static pid_t start_helper(char *story, char *argument, int input, int output) {
    pid_t helper;
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, input, 0), posix_spawn_file_actions_adddup2(&actions, output, 1);
    CHECK(posix_spawn(&helper, self, &actions, NULL, (char *[]){self, "helper", story, argument, NULL}, environ) == 0);
    return helper;
}

static sem_t *semaphore(const char *name, const char *end) {
    char whole[64];
    snprintf(whole, sizeof whole, "%s-%s", name, end);
    return sem_open(whole, O_CREAT, 0600, 0);
}

static void *add_under_lock(void *unused) {
    int own = open("data", O_RDWR);
    for (int i = 0; i < TURNS; i++) CHECK(flock(own, LOCK_EX) == 0 && ++mapping[0] && flock(own, LOCK_UN) == 0);
    return unused;
}

static void *add_after_child(void *unused) { return await_cue("added"), add_under_lock(NULL), cue("done"), unused; }

static int help(const char *how, const char *name) {
    char turn;
    mapping = map(name[0] == '/' ? shm_open(name, O_RDWR, 0) : open(name, O_RDWR), PAGE, PROT_READ | PROT_WRITE, MAP_SHARED);
    if (strcmp(how, "is-locked") == 0) return printf("%d\n", lockf(open(name, O_RDWR), F_TEST, 0)), 0;
    if (strcmp(how, "look-first") == 0) return mapping[0] = mapping[1] + 7, 0;
    if (strcmp(how, "once") == 0) return mapping[0] += 7, 0;
    if (strcmp(how, "locks") == 0) return add_under_lock(NULL), cue("added"), await_cue("done"), 0;
    if (strcmp(how, "pipes") == 0) {
        while (read(0, &turn, 1) == 1) {
            mapping[0]++;
            CHECK(write(1, &turn, 1) == 1);
        }
        return 0;
    }
    sem_t *there = semaphore(name, "there"), *back = semaphore(name, "back");
    for (int i = 0; i < TURNS; i++) sem_wait(there), mapping[0]++, sem_post(back);
    return 0;
}

static int there[2], back[2];

static void *take_turns(void *unused) {
    char turn;
    for (int i = 0; i < TURNS; i++) {
        mapping[0]++;
        CHECK(write(there[1], "t", 1) == 1 && read(back[0], &turn, 1) == 1);
    }
    return unused;
}

static void share_memory(void) {
    char name[64], whole[80];
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    snprintf(name, sizeof name, "/in-step-%d-%ld", getpid(), now.tv_nsec);
    CHECK((file = shm_open(name, O_RDWR | O_CREAT | O_EXCL, 0600)) >= 0 && ftruncate(file, 1024 * PAGE) == 0);
    /* By then a time of change is old enough to be trusted. */
    if (is("child-stores")) sleep(2);
    mapping = map(file, 1024 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED);
    pid_t helper = start_helper(is("child-stores") ? "once" : "semaphores", name, 0, 1);
    sem_t *there = semaphore(name, "there"), *back = semaphore(name, "back");
    for (int i = 0; i < TURNS && is("semaphores"); i++) mapping[0]++, sem_post(there), sem_wait(back);
    CHECK(waitpid(helper, NULL, 0) == helper && shm_unlink(name) == 0);
    for (int i = 0; i < 2; i++) snprintf(whole, sizeof whole, "%s-%s", name, i ? "there" : "back"), sem_unlink(whole);
    printf("%d\n", mapping[0]);
}

int main(int argc, char **argv) {
    if (argc == 4) return help(argv[2], argv[3]);
    if (strcmp(argv[1], "inherited") == 0) return memcpy(map(3, 5, PROT_READ | PROT_WRITE, MAP_SHARED), "fresh", 5), 0;
    CHECK(realpath(argv[0], self));
    begin(argc, argv);
    pthread_barrier_init(&barrier, NULL, TEAM);
    int appends = is("appends") || is("pwrite-appends");
    file = open("data", O_RDWR | O_CREAT | (appends ? O_APPEND : 0), 0644);
    CHECK(appends || ftruncate(file, BYTES) == 0);
    if (appends) {
        mapping = map(file, BYTES, PROT_READ, MAP_SHARED);
        team(write_records);
        printf("%d\n", count(mapping, BYTES, 'w'));
    } else if (is("reads") || is("writes")) {
        mapping = memset(map(file, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED), 's', BYTES);
        team(is("reads") ? read_records : write_records);
        printf("%d\n", count(mapping, BYTES, 'w'));
    } else if (is("thread-ends") || is("flushes-all")) {
        if (is("thread-ends")) finish(start(leave_buffered, "text")), flush_all(NULL);
        else leave_buffered("text"), in_thread(flush_all);
        puts((char *)mapping);
    } else if (is("thread-maps")) {
        in_thread(map_for_reading);
        CHECK(system("printf d 1<>final") == 0);
        printf("%c\n", *mapping);
    } else if (is("stranger")) {
        mapping = map(file, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED);
        CHECK(lockf(file, F_LOCK, 0) == 0 && ++mapping[0] && lockf(file, F_ULOCK, 0) == 0);
        cue("begun"), await_cue("added");
        CHECK(lockf(file, F_LOCK, 0) == 0 && printf("%d\n", mapping[0]) > 0 && lockf(file, F_ULOCK, 0) == 0);
        cue("done"), cue("again");
        in_thread(add_under_lock);
        await_cue("over");
        add_under_lock(NULL);
        printf("%d\n", mapping[0]);
    } else if (is("shortened")) {
        mapping = memset(map(file, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED), 's', BYTES);
        CHECK(system("printf short >data") == 0 && ftruncate(file, BYTES) == 0);
        printf("%d\n", count(mapping, BYTES, 0));
        memset((char *)mapping, 's', BYTES);
    } else if (is("patched")) {
        mapping = map(open("data", O_RDONLY), 2 * PAGE, PROT_READ, MAP_SHARED);
        CHECK(mmap((char *)mapping + PAGE, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED);
        mapping[PAGE] = 'p';
        CHECK(pwrite(file, "ww", 2, PAGE - 1) == 2 && system("true") == 0);
        printf("%c %c\n", mapping[PAGE - 1], mapping[PAGE]);
    } else if (is("private")) {
        mapping = map(open("data", O_RDONLY), PAGE, PROT_READ, MAP_PRIVATE);
        CHECK(pwrite(file, "a", 1, 0) == 1);
        printf("%d\n", mapping[0]);
        CHECK(mprotect((char *)mapping, PAGE, PROT_READ | PROT_WRITE) == 0);
        mapping[0] = 's';
        CHECK(pwrite(file, "b", 1, 0) == 1 && system("true") == 0);
        printf("%d\n", mapping[0]);
        CHECK(munmap((char *)mapping, PAGE) == 0 && pwrite(file, "c", 1, 0) == 1);
    } else if (is("child-stores") || is("semaphores")) {
        share_memory();
    } else if (is("pipes") || is("large-pipes") || is("large-object")) {
        int bytes = is("pipes") ? PAGE : is("large-pipes") ? 257 * PAGE : 1025 * PAGE;
        if (is("large-object")) {
            char path[32];
            snprintf(path, sizeof path, "/proc/self/fd/%d", file = memfd_create("block", 0));
            CHECK(unlink("data") == 0 && symlink(path, "data") == 0);
        }
        CHECK(ftruncate(file, bytes) == 0);
        mapping = map(file, bytes, PROT_READ | PROT_WRITE, MAP_SHARED);
        CHECK(pipe2(there, O_CLOEXEC) == 0 && pipe2(back, O_CLOEXEC) == 0);
        pid_t helper = start_helper("pipes", "data", there[0], back[1]);
        take_turns(NULL), in_thread(take_turns);
        CHECK(close(there[1]) == 0 && waitpid(helper, NULL, 0) == helper);
        CHECK(!is("large-object") || unlink("data") == 0);
        printf("%d\n", mapping[0]);
    } else if (is("popen") || is("system")) {
        char command[2 * PAGE];
        snprintf(command, sizeof command, "'%s' helper locks data", self);
        mapping = map(file, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED);
        pthread_t threads[] = {start(add_under_lock, NULL), start(add_after_child, NULL)};
        CHECK((is("popen") ? pclose(popen(command, "w")) : system(command)) == 0);
        finish(threads[0]), finish(threads[1]);
        printf("%d\n", mapping[0]);
    } else if (is("sealed") || is("sealed-by-thread")) {
        if (is("sealed")) map_and_seal(NULL);
        else in_thread(map_and_seal);
        store_and_read(NULL), in_thread(store_and_read), mapping[0]++;
    } else if (is("sealed-after")) {
        CHECK((file = memfd_create("table", MFD_ALLOW_SEALING)) >= 0 && ftruncate(file, PAGE) == 0);
        CHECK(munmap(memset(map(file, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED), 's', PAGE), PAGE) == 0);
        printf("%d\n", fcntl(file, F_ADD_SEALS, F_SEAL_WRITE));
    } else if (is("still-open")) {
        in_thread(map_and_close), store_and_read(NULL), in_thread(store_and_read);
    } else if (is("renamed")) {
        int reading = open("data", O_RDONLY);
        mapping = map(reading, 1, PROT_READ, MAP_SHARED);
        CHECK(close(reading) == 0 && close(file) == 0 && rename("data", "table") == 0 && system("printf b 1<>table") == 0);
        printf("%d\n", *mapping);
    } else if (is("printed")) {
        int output = dup(1);
        mapping = map(file, PAGE, PROT_READ, MAP_SHARED);
        CHECK(dup2(file, 1) == 1);
        in_thread(print_and_look);
        CHECK(dup2(output, 1) == 1 && puts((char *)mapping) >= 0);
    } else if (is("private-stream") || is("private-log")) {
        FILE *stream = fopen("text", is("private-log") ? "a+" : "w+");
        fputs("old", stream), rewind(stream);
        mapping = map(fileno(stream), 2 * PAGE, PROT_READ, MAP_PRIVATE);
        finish(start(update_and_look, stream));
        printf("%.12s %d %.3s\n", mapping, count(mapping, PAGE, 'c'), is("private-log") ? "" : mapping + PAGE);
    } else if (is("private-child")) {
        mapping = map(file, PAGE, PROT_READ, MAP_PRIVATE);
        CHECK(system("printf a 1<>data") == 0 && printf("%d\n", *mapping) > 0);
        /* By then a time of change is old enough to be trusted. */
        usleep(2100000);
        CHECK(system("true") == 0 && system("printf b 1<>data") == 0 && printf("%d\n", *mapping) > 0);
    } else if (is("private-unchanged")) {
        /* The first files in tmpfs are always read, up to less than this length. */
        mapping = map(file, 2048 * PAGE, PROT_READ, MAP_PRIVATE);
        /* By then a time of change is old enough to be trusted. */
        usleep(2100000);
        CHECK(system("true") == 0);
        char events[PAGE];
        int watch = inotify_init1(IN_NONBLOCK);
        CHECK(inotify_add_watch(watch, "data", IN_OPEN) >= 0 && system("true") == 0);
        printf("%zd\n", read(watch, events, sizeof events));
    } else if (is("private-memory")) {
        char name[64];
        snprintf(name, sizeof name, "/dev/shm/in-step-XXXXXX");
        CHECK((file = mkstemp(name)) >= 0 && ftruncate(file, PAGE) == 0);
        usleep(2100000);
        mapping = map(file, PAGE, PROT_READ, MAP_PRIVATE);
        CHECK(waitpid(start_helper("look-first", name + strlen("/dev/shm"), 0, 1), NULL, 0) > 0 && unlink(name) == 0);
        printf("%d\n", *mapping);
    } else if (is("private-locked") || is("private-write-locked")) {
        int is_readable = is("private-locked");
        mapping = map(file, PAGE, PROT_READ, MAP_PRIVATE);
        CHECK(is_readable || (close(file) == 0 && open("data", O_WRONLY) == file));
        CHECK(lockf(file, F_LOCK, 0) == 0 && system("printf a 1<>data") == 0 && system("printf b 1<>data") == 0);
        CHECK((!is_readable || *mapping == 'b') && dup2(2, file + 1) == file + 1);
        CHECK(waitpid(start_helper("is-locked", "data", 0, 1), NULL, 0) > 0);
    } else if (is("private-keyless")) {
        mapping = map(file, PAGE, PROT_READ, MAP_PRIVATE);
        int access = PROT_READ | PROT_WRITE;
        CHECK(syscall(SYS_pkey_mprotect, mapping, PAGE, access, -1) == 0 || mprotect((char *)mapping, PAGE, access) == 0);
        *mapping = 's';
        CHECK(system("printf a 1<>data") == 0 && printf("%d\n", *mapping) > 0);
    } else if (is("sealed-in-section")) {
        in_thread(seal_in_section);
    } else if (is("parted") || is("parted-later") || is("parted-readers") || is("not-parted")) {
        int access = is("parted") || is("not-parted") ? PROT_READ | PROT_WRITE : PROT_READ;
        CHECK(ftruncate(file, (is("not-parted") ? 16 : 2) * PAGE) == 0);
        char *all = map(file, 2 * PAGE, PROT_READ, MAP_SHARED);
        mapping = map(file, PAGE, access, MAP_SHARED);
        CHECK(!is("parted-later") || mprotect((char *)mapping, PAGE, PROT_READ | PROT_WRITE) == 0);
        CHECK(ftruncate(file, 16 * PAGE) == 0 && (all = mremap(all, 2 * PAGE, 16 * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED);
        if (is("parted-readers")) CHECK(pwrite(file, "w", 1, 0) == 1);
        else *mapping = 's';
        printf("%d %d\n", *mapping, *(volatile char *)all);
    } else if (is("extended") || is("extended-reading")) {
        int is_reading = is("extended-reading"), own = open("data", is_reading ? O_RDONLY : O_RDWR);
        mapping = mmap(NULL, PAGE, is_reading ? PROT_READ : PROT_READ | PROT_WRITE, MAP_SHARED, own, PAGE);
        CHECK(close(own) == 0 && fcntl(file, F_SETLK, &(struct flock){.l_type = F_WRLCK}) == 0);
        for (int i = 0; i < 4; i++) extend(is_reading ? "" : NULL), finish(start(extend, is_reading ? "" : NULL));
        CHECK(fflush(stdout) == 0 && waitpid(start_helper("is-locked", "data", 0, 1), NULL, 0) > 0);
    } else if (is("duplicate")) {
        duplicate = fdopen(dup(1), "w");
        in_thread(print_both_ways);
    } else if (is("one-log")) {
        CHECK(dup2(creat("log", 0644), 1) == 1 && dup2(1, 2) == 2);
        in_thread(print_to_both);
    } else if (is("named-later")) {
        char path[64];
        in_thread(map_nameless);
        memcpy((char *)mapping, "fresh", 5);
        snprintf(path, sizeof path, "/proc/self/fd/%d", file);
        CHECK(linkat(AT_FDCWD, path, AT_FDCWD, "result", AT_SYMLINK_FOLLOW) == 0 && close(file) == 0);
        /* The thread's process has time to end, if it is going to. */
        usleep(200000);
    } else if (is("folder")) {
        file = open(".", O_RDONLY);
        in_thread(make_in_folder);
    } else if (is("asynchronous")) {
        mapping = aligned_alloc(PAGE, 256 * PAGE);
        in_thread(fill);
        aio_context_t context = 0;
        struct iocb request = {.aio_fildes = file, .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_buf = (uintptr_t)mapping, .aio_nbytes = 256 * PAGE}, *list = &request;
        struct io_event event;
        CHECK(syscall(SYS_io_setup, 8, &context) == 0 && syscall(SYS_io_submit, context, 1, &list) == 1);
        CHECK(syscall(SYS_io_getevents, context, 1, 1, &event, 0) == 1);
        printf("%lld\n", (long long)event.res);
    } else {
        CHECK(!"a story");
    }
    return 0;
}
