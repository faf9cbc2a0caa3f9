// Ordinary things that a restart must put back, or refuse to. The argument names one.
//
// The test chooses the moments. It lets a checkpoint be taken in `be_saved`, and kills a machine in `be_killed`.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <sys/xattr.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))

static int ends[2];

static void await(const char *name) {
    fprintf(stderr, "awaiting %s\n", name);
    while (access(name, F_OK)) usleep(10000);
}

// One end of a pipe puts later checkpoints off.
static void be_saved(void) {
    await("../saved");
    CHECK(pipe(ends) == 0 && close(ends[1]) == 0);
}

static void be_killed(void) { await("../killed"); }

static void add(const char *name, const char *text) {
    FILE *file = fopen(name, "a");
    CHECK(file && fputs(text, file) >= 0 && fclose(file) == 0);
}

// Each wait is longer than the time between checkpoints.
static void timeouts(void) {
    sigset_t none;
    sigemptyset(&none);
    CHECK(poll(NULL, 0, 1500) == 0);
    CHECK(sigtimedwait(&none, NULL, &(struct timespec){1, 500000000}) < 0 && errno == EAGAIN);
    CHECK(epoll_wait(epoll_create1(0), &(struct epoll_event){}, 1, 1500) == 0);
}

static __thread volatile sig_atomic_t has_rung;

static void ring(int signal) { has_rung = signal; }

static void *await_alarm(void *alarms) {
    CHECK(pthread_sigmask(SIG_UNBLOCK, alarms, NULL) == 0);
    while (!has_rung) usleep(10000);
    return NULL;
}

// The signal is raised in main's process, and taken in another.
static void passed_alarm(void) {
    static sigset_t alarms;
    pthread_t thread;
    sigaddset(&alarms, SIGALRM);
    CHECK(signal(SIGALRM, ring) != SIG_ERR && pthread_sigmask(SIG_BLOCK, &alarms, NULL) == 0);
    CHECK(pthread_create(&thread, NULL, await_alarm, &alarms) == 0);
    ualarm(100000, 0);
    CHECK(pthread_join(thread, NULL) == 0);
    be_killed();
}

static void undumpable(void) {
    CHECK(prctl(PR_SET_DUMPABLE, 0) == 0);
    add("log", "once\n");
    be_killed();
}

static void add_to_inherited(void) {
    CHECK(write(3, "once\n", 5) == 5);
    be_killed();
}

// Its full name is longer than PATH_MAX.
static void deep_folder(void) {
    char name[201] = {};
    int top = open(".", O_RDONLY);
    memset(name, 'd', 200);
    for (int depth = 0; depth < 25; depth++) CHECK(mkdir(name, 0777) == 0 && chdir(name) == 0);
    CHECK(fchdir(top) == 0);
    be_killed();
}

static sigset_t awaited;

static void *take_signal(void *unused) {
    int signal;
    CHECK(sigwait(&awaited, &signal) == 0 && printf("signal %d came\n", signal) > 0);
    return unused;
}

// The usual thread for signals, which waits for all of them from the start.
static void signal_thread(void) {
    pthread_t thread;
    sigfillset(&awaited);
    CHECK(pthread_sigmask(SIG_BLOCK, &awaited, NULL) == 0 && pthread_create(&thread, NULL, take_signal, NULL) == 0);
    usleep(300000);
    be_saved(), be_killed();
    CHECK(kill(getpid(), SIGUSR1) == 0 && pthread_join(thread, NULL) == 0);
}

static void *drain(void *unused) {
    char bytes[4096];
    size_t total = 0;
    sleep(2);
    for (ssize_t count; (count = read(ends[0], bytes, sizeof bytes)) > 0;) total += count;
    printf("%zu bytes came\n", total);
    return unused;
}

static void long_write(void) {
    static char bytes[300000];
    pthread_t reader;
    CHECK(pipe(ends) == 0 && pthread_create(&reader, NULL, drain, NULL) == 0);
    CHECK(write(ends[1], bytes, sizeof bytes) > 0 && close(ends[1]) == 0 && pthread_join(reader, NULL) == 0);
}

// It is saved in the middle of the first pass.
static void two_passes(void) {
    long sum = 0;
    for (int count = 0; count < 10000; count++) sum += getchar();
    be_saved();
    for (int byte; (byte = getchar()) != EOF;) sum += byte;
    be_killed();
    rewind(stdin);
    for (int byte; (byte = getchar()) != EOF;) sum = sum * 3 % 1000003 + byte;
    printf("%ld after %ld bytes\n", sum, ftell(stdin));
}

static void copy_slowly(int from, int to) {
    char bytes[8];
    CHECK(read(from, bytes, 4) >= 0 && write(to, bytes, 4) == 4);
    be_killed();
    CHECK(read(from, bytes, 4) >= 0 && write(to, bytes, 4) == 4);
}

static void named_pipe(void) { copy_slowly(open("/dev/fd/3", O_RDONLY), STDOUT_FILENO); }

static void inherited(void) { copy_slowly(3, 4); }

static void inherited_and_saved(void) { be_saved(), inherited(); }

// `snapshot` is a hard link to `data`.
static void hard_link(void) {
    struct stat status;
    CHECK(stat("snapshot", &status) == 0 && printf("it has %ld bytes\n", status.st_size) > 0);
    add("data", "more\n");
    CHECK(unlink("data") == 0);
    be_killed();
}

static void cut_twin(void) {
    FILE *old = fopen("data", "r");
    for (int byte; (byte = getc(old)) != EOF;) putchar(byte);
    add("data", "more\n");
    CHECK(truncate("snapshot", 4) == 0);
    be_killed();
}

// A child adds one to the first byte of `stack.part`, or only reads that.
static void lend_renamed(const char *command) {
    CHECK(rename("stack.part", "stack") == 0 && system(command) == 0);
    be_killed();
    printf("%c\n", getc(fopen("stack", "r")));
    CHECK(unlink("stack") == 0);
}

static void renamed_and_changed(void) { lend_renamed("echo $(($(head -c1 stack) + 1)) 1<> stack"); }

static void renamed_and_read(void) { lend_renamed("head -c1 stack > /dev/null; chmod 600 stack"); }

// `latest` is a link to a folder that has a name in common with `new`.
static void folder_onto_link(void) {
    CHECK(rename("new", "latest") < 0 && errno == ENOTDIR);
    be_killed();
}

static void folder_in_place_of_link(void) {
    CHECK(rename("new", "latest") < 0 && unlink("latest") == 0 && rename("new", "latest") == 0);
    be_killed();
}

// `old/result` exists.
static void symbolic_link(void) {
    CHECK(mkdir("best", 0777) == 0);
    add("best/result", "worse\n");
    CHECK(rename("best", "rejected") == 0 && symlink("old", "best") == 0);
    be_killed();
}

// Fortran's OPEN does this to a file that it is only to read.
static void input(void) {
    struct stat status;
    int file = open("input", O_RDWR | O_CREAT, 0666);
    CHECK(fstat(file < 0 ? open("input", O_RDONLY) : file, &status) == 0);
    printf("it is of %ld\n", status.st_mtime);
    be_killed();
}

static void mark(void) {
    printf("it is %s\n", access("mark", F_OK) == 0 ? "done" : "to do");
    CHECK(close(creat("mark", 0644)) == 0);
    be_killed();
}

// As a compiler is used.
static void childs_scratch(void) {
    CHECK(mkdir("scratch", 0700) == 0 && system("mkdir scratch/part; echo code > scratch/part/kernel") == 0);
    CHECK(unlink("scratch/part/kernel") == 0 && rmdir("scratch/part") == 0 && rmdir("scratch") == 0);
    be_killed();
}

// `data` is not empty.
static void reopened(void) {
    FILE *file = fopen("data", "r");
    printf("it begins with %d\n", fgetc(file));
    CHECK(freopen(NULL, "w", file) && fputs("new\n", file) >= 0 && fclose(file) == 0);
    be_killed();
}

static void map_then(int (*lose)(const char *)) {
    int file = open("draft", O_RDWR | O_CREAT, 0666);
    CHECK(ftruncate(file, 4096) == 0);
    char byte, *mapping = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    be_saved();
    mapping[0] = 7;
    CHECK(pread(file, &byte, 1, 0) == 1 && munmap(mapping, 4096) == 0 && lose("draft") == 0);
    printf("the file had %d\n", byte);
    be_killed();
}

static int publish(const char *name) { return rename(name, "final"); }

static void mapped_and_renamed(void) { map_then(publish); }

static void mapped_and_removed(void) { map_then(unlink); }

static void *map_scratch(void *unused) {
    int file = open("scratch", O_RDWR | O_CREAT, 0666);
    CHECK(ftruncate(file, 4096) == 0 && unlink("scratch") == 0);
    char *mapping = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    CHECK(mapping != MAP_FAILED && close(file) == 0);
    return ++*mapping, mapping;
}

static void *store_and_sync(void *mapping) { return ++*(char *)mapping, (void *)(long)msync(mapping, 1, MS_SYNC); }

static void *result_of(void *(*body)(void *), void *argument) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, body, argument) == 0 && pthread_join(thread, &argument) == 0);
    return argument;
}

static void threads_scratch(void) {
    char *mapping = result_of(map_scratch, NULL);
    ++*mapping, be_saved(), ++*mapping, be_killed();
    CHECK(!result_of(store_and_sync, mapping) && printf("%d\n", *mapping) > 0 && munmap(mapping, 4096) == 0);
}

static void renamed_after_going_back(void) {
    int file = open("draft", O_RDWR | O_CREAT, 0666);
    CHECK(mkdir("drafts", 0777) == 0 && ftruncate(file, 1) == 0);
    char *mapping = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    be_saved(), be_killed();
    CHECK(rename("draft", "drafts/image") == 0 && !result_of(store_and_sync, mapping));
    CHECK(rename("drafts", "results") == 0 && !result_of(store_and_sync, mapping));
}

// `spool` has more entries than libc reads at once.
static void spool(void) {
    DIR *folder = opendir("spool");
    int count = 0;
    for (struct dirent *entry; (entry = readdir(folder));) {
        if (entry->d_name[0] == '.') continue;
        if (++count == 10) be_saved();
        CHECK(unlinkat(dirfd(folder), entry->d_name, 0) == 0);
    }
    printf("%d entries\n", count);
    be_killed();
}

// What the kernel keeps of a directory's mode and of a limit.
static void settings(void) {
    struct stat status;
    struct rlimit limit;
    CHECK(getrlimit(RLIMIT_CORE, &limit) == 0 && (limit.rlim_cur = limit.rlim_max = 0, !setrlimit(RLIMIT_CORE, &limit)));
    int folder = open("old", O_RDONLY);
    be_saved();
    CHECK(fstat(folder, &status) == 0 && fchmod(folder, 0700) == 0);
    be_killed();
    CHECK(getrlimit(RLIMIT_CORE, &limit) == 0 && printf("%o %ld\n", status.st_mode, limit.rlim_max) > 0);
}

static void local_service(void) {
    struct sockaddr_un address = {AF_UNIX, "service"};
    sendto(socket(AF_UNIX, SOCK_DGRAM, 0), "!", 1, 0, (struct sockaddr *)&address, sizeof address);
    be_killed();
}

static void system_v(void) { semctl(semget(IPC_PRIVATE, 1, 0600), 0, IPC_RMID), be_killed(); }

static void removed_pipe(void) { unlink("fifo"), be_killed(); }

static void own_output(void) { add("output", "by name\n"), be_killed(); }

// Another program appends to `log` too.
static void share_log(int lines) {
    int file = open("log", O_WRONLY | O_APPEND);
    while (lines--) CHECK(write(file, "the job's\n", 10) == 10);
    sleep(1);
    be_killed();
}

static void shared_log(void) { share_log(1); }

static void flooded_log(void) { share_log(5000); }

// Another program makes `cue` after this has failed to remove it.
static void failed_removal(void) {
    if (access("../killed", F_OK)) CHECK(unlink("cue") < 0 && rename("cue", "other") < 0 && chmod("cue", 0600) < 0);
    be_killed();
}

// Like `make`, it works only on what is old.
static void times(void) {
    struct stat data, stamp;
    CHECK(stat("data", &data) == 0 && stat("stamp", &stamp) == 0);
    printf("they are of %ld and %ld\n", data.st_mtime, stamp.st_mtime);
    add("data", "more\n");
    CHECK(utimensat(AT_FDCWD, "stamp", NULL, 0) == 0);
    be_killed();
}

static void read_only(void) {
    int file = open("copy", O_WRONLY | O_CREAT | O_TRUNC, 0444);
    be_saved();
    CHECK(write(file, "all\n", 4) == 4 && mkdir("results", 0777) == 0);
    add("results/first", "one\n");
    CHECK(chmod("results", 0555) == 0);
    be_killed();
    CHECK(chmod("results", 0755) == 0);
}

static void show_attribute(const char *name) {
    char value[8] = "";
    getxattr(name, "user.origin", value, sizeof value - 1);
    printf("%s is from %s\n", name, value);
}

// `old/data` and `other` exist. The attributes are set before the checkpoint, since that cannot be undone.
static void attributes(void) {
    struct stat before, after;
    setxattr("old/data", "user.origin", "here", 4, 0), setxattr("other", "user.origin", "there", 5, 0);
    CHECK(stat("old/data", &before) == 0);
    be_saved();
    show_attribute("other");
    add("draft", "new\n");
    CHECK(rename("old", "new") == 0 && rename("draft", "other") == 0 && mkdir("old", 0777) == 0);
    add("old/data", "another\n");
    be_killed();
    show_attribute("new/data");
    CHECK(stat("new/data", &after) == 0 && before.st_ino == after.st_ino);
}

// SQLite does this to each journal, as root.
static void same_owner(void) {
    struct stat status;
    add("journal", "first\n");
    int file = open("journal", O_RDONLY);
    CHECK(fstat(file, &status) == 0 && fchown(file, status.st_uid, status.st_gid) == 0 && close(file) == 0);
    CHECK(chown("journal", -1, status.st_gid) == 0 && fchownat(AT_FDCWD, "journal", status.st_uid, -1, 0) == 0);
    be_killed();
}

// Only root may, but the attempt counts.
static void other_owner(void) {
    add("journal", "first\n");
    (void)!chown("journal", getuid() + 1, -1);
    be_killed();
}

// `snapshot` is a hard link to `data`, and `old/inner` exists.
static void modes(void) {
    struct stat file, folder;
    CHECK(stat("data", &file) == 0 && stat("old", &folder) == 0 && printf("%o %o\n", file.st_mode, folder.st_mode) > 0);
    CHECK(chmod("data", 0600) == 0 && chmod("old/inner/..", 0700) == 0);
    add("snapshot", "more\n");
    be_killed();
}

static int rotate(const char *name) { return rename(name, "final") || (add(name, "new\n"), 0); }

static void mapped_and_rotated(void) { map_then(rotate); }

static void *replace_by_directory(void *name) {
    if (name) CHECK(unlink(name) == 0 && mkdir(name, 0777) == 0);
    return NULL;
}

// `data` exists. The second thread runs on another machine.
static void other_kind(void) {
    pthread_t thread;
    add("data", "more\n");
    for (int count = 0; count < 2; count++) {
        CHECK(pthread_create(&thread, NULL, replace_by_directory, count ? "data" : NULL) == 0);
        CHECK(pthread_join(thread, NULL) == 0);
    }
    CHECK(rmdir("data") == 0);
    be_killed();
}

// Not a scene, but a file server beside one: whoever opens `result` to write it waits until `../frozen` exists.
static void lease(void) {
    int signal;
    sigaddset(&awaited, SIGIO);
    CHECK(sigprocmask(SIG_BLOCK, &awaited, NULL) == 0 && fcntl(open("result", O_RDONLY), F_SETLEASE, F_RDLCK) == 0);
    fputs("leased\n", stderr);
    sigwait(&awaited, &signal);
    await("../frozen");
}

static void *write_result(void *unused) {
    int file = open("result", O_WRONLY | O_TRUNC);
    CHECK(write(file, "new\n", 4) == 4 && close(file) == 0);
    return unused;
}

static void late_open(void) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, write_result, NULL) == 0 && pthread_join(thread, NULL) == 0);
    await("../woken");
}

// Another job puts its result into the folder too. This one needs to find none, and to be told that it has made it.
static void common_folder(void) {
    struct stat status;
    CHECK(access("results", F_OK) < 0 && stat("results/", &status) < 0);
    CHECK(mkdir("results", 0777) == 0 && mkdir("results", 0777) < 0 && errno == EEXIST && stat("results", &status) == 0);
    add("results/own", "one\n");
    be_killed();
}

static void common_folder_and_saved(void) { be_saved(), common_folder(); }

static void common_folder_and_child(void) {
    CHECK(mkdir("results", 0777) == 0 && system("echo once >> results/log") == 0);
    be_killed();
    CHECK(access("../delivered", F_OK) || access("results/others", F_OK) == 0);
}

static void common_folder_and_running_child(void) {
    CHECK(mkdir("results", 0777) == 0);
    CHECK(system("echo once >> results/log; echo awaiting ../killed >&2; until [ -e ../killed ]; do sleep 0.1; done") == 0);
}

// As Rust's `create_dir_all` does it.
static void deepest_first(void) {
    struct stat status;
    CHECK(mkdir("results/own", 0777) < 0 && errno == ENOENT && open("results/new", O_WRONLY | O_CREAT, 0666) < 0);
    CHECK(mkdir("results", 0777) == 0 && mkdir("results/own", 0777) == 0 && stat("results", &status) == 0);
    be_killed();
}

// `claimed` is another program's, and `own` exists.
static void refused_claims(void) {
    CHECK(!fopen("claimed", "wx") && errno == EEXIST);
    CHECK(renameat2(AT_FDCWD, "own", AT_FDCWD, "claimed", RENAME_NOREPLACE) < 0 && errno == EEXIST);
    be_killed();
}

// Another program delivers `batch` again and again.
static void removed_batch(void) { CHECK(unlink("batch") == 0), be_killed(); }

static void renamed_batch(void) { CHECK(rename("batch", "first") == 0), be_killed(); }

static void two_batches(void) {
    CHECK(rename("batch", "first") == 0 && fputs("awaiting ../killed\n", stderr) >= 0);
    while (access("../killed", F_OK)) rename("batch", "second"), usleep(10000);
}

// It is nearly always between telling its warden of a rename and making it.
static void two_batches_in_haste(void) {
    CHECK(rename("batch", "first") == 0 && fputs("awaiting ../killed\n", stderr) >= 0);
    while (access("../killed", F_OK)) rename("batch", "second");
}

// The record of the reading is in the log at the latest with that of the change.
static void parameters(void) {
    FILE *file = fopen("parameters", "r");
    CHECK(file && printf("it is for %c\n", getc(file)) > 0 && fclose(file) == 0);
    add("log", "begun\n");
    be_killed();
}

static void saved_and_parameters(void) { be_saved(), parameters(); }

static void plugin(void) {
    int *velocity = dlsym(dlopen("./kernel.so", RTLD_NOW), "velocity");
    CHECK(velocity && printf("it is %d\n", *velocity) > 0);
    add("log", "begun\n");
    be_killed();
}

// It reads them again when another program has replaced them.
static void new_parameters(void) {
    CHECK(close(open("parameters", O_RDONLY)) == 0 && fputs("awaiting ../killed\n", stderr) >= 0);
    while (access("../killed", F_OK) && access("replaced", F_OK)) usleep(10000);
    CHECK(close(open("parameters", O_RDONLY)) == 0);
    add("log", "read\n");
    be_killed();
}

static void open_model(void) {
    char byte;
    int file = open("model", O_RDONLY);
    be_saved(), be_killed();
    CHECK(read(file, &byte, 1) == 1 && printf("it has %c\n", byte) > 0);
}

// It opens the model as Fortran does, and beside it a file that it writes in place, before the checkpoint and after.
static void model_for_update(void) {
    char byte;
    int model = open("model", O_RDWR), result = open("result", O_RDWR | O_CREAT, 0644);
    CHECK(pwrite(result, "early", 5, 0) == 5);
    be_saved();
    CHECK(pread(model, &byte, 1, 0) == 1 && pwrite(result, &byte, 1, 0) == 1);
    be_killed();
}

// Another program adds to its log, and it reads that.
static void common_log(void) {
    CHECK(open("common", O_RDWR | O_APPEND) >= 0);
    be_saved(), be_killed();
}

// Each of these comes to a file by the link `current`, in its own way.
static void use(int file) {
    CHECK(write(file, "own\n", 4) == 4 && close(file) == 0);
    be_killed();
}
static void link_to_create(void) { use(open("current/result", O_WRONLY | O_CREAT | O_TRUNC, 0644)); }
static void link_to_write(void) { use(open("current/result", O_WRONLY)); }
static void link_to_update(void) { use(open("current/result", O_RDWR)); }
static void link_to_open_at(void) { use(openat(open("current", O_RDONLY), "result", O_WRONLY)); }
static void link_to_resolve(void) { use(open(realpath("current/result", NULL), O_WRONLY)); }
static void link_to_enter(void) {
    int top = open(".", O_RDONLY), file = chdir("current") ? -1 : open("result", O_WRONLY);
    CHECK(fchdir(top) == 0);
    use(file);
}
static void link_to_turn(void) {
    int file = open("current/result", O_WRONLY);
    CHECK(symlink("second", "draft") == 0 && rename("draft", "current") == 0);
    use(file);
}
static void link_for_a_child_to_turn(void) {
    int file = open("current/log", O_WRONLY | O_CREAT, 0644);
    CHECK(system("ln -sfn ./second current") == 0);
    use(file);
}

static void link_that_children_turn(void) {
    CHECK(system("ln -sfn first latest") == 0);
    int file = open("latest/result", O_WRONLY);
    CHECK(system("ln -sfn second latest") == 0);
    use(file);
}

// A child makes the parameters, and another removes them.
static void passing_parameters(void) {
    CHECK(system("cp -p one parameters") == 0 && close(open("parameters", O_RDONLY)) == 0);
    CHECK(system("rm -f parameters") == 0);
    be_killed();
}

static void consumed_parameters(void) {
    close(open("once", O_RDONLY));
    CHECK(system("rm -f once") == 0);
    be_killed();
}

// These are on its machine's own disk.
static void local_parameters(void) {
    close(open("../local/__pycache__/module", O_RDONLY));
    FILE *file = fopen("../local/parameters", "r");
    CHECK(printf("it is for %c\n", file ? getc(file) : '0') > 0);
    add("log", "begun\n");
    be_killed();
}

static void parameters_after_a_child(void) { CHECK(system("true") == 0), parameters(); }

static void parameters_beside_a_child(void) { CHECK(system("true") == 0), usleep(300000), parameters(); }

static void parameters_beside_a_link(void) { CHECK(symlink("log", "latest") == 0), parameters(); }

// It points the link elsewhere when it has read them.
static void relinked_parameters(void) {
    CHECK(close(open("parameters", O_RDONLY)) == 0 && unlink("parameters") == 0 && symlink("two", "parameters") == 0);
    be_killed();
}

static void parameters_that_a_child_relinks(void) {
    CHECK(close(open("next", O_RDONLY)) == 0 && system("ln -sf two next") == 0);
    be_killed();
}

static int count_shots(void) {
    struct dirent **entries;
    return scandir("shots", &entries, NULL, alphasort) - 2;
}

// It knows that they are complete by a file that has gone.
static void produced_shots(void) {
    if (!access("producing", F_OK)) count_shots(), add("log", "waiting\n"), be_killed();
    CHECK(printf("%d shots\n", count_shots()) > 0);
}

// It lists them while it waits for them to be complete, and then once more.
static void awaited_shots(void) {
    if (access("../complete", F_OK)) count_shots(), add("log", "waiting\n"), be_killed();
    CHECK(printf("%d shots\n", count_shots()) > 0);
}

// Its folder has another name each time, so what the child wrote there at first stays aside.
static void private_folder(void) {
    char name[] = "workXXXXXX";
    CHECK(mkdtemp(name) && chdir(name) == 0 && system("echo secret > result") == 0 && chdir("..") == 0);
    be_killed();
}

// Descriptor 3 is a pipe. It reads a part of that before the checkpoint, or all.
static void read_inherited(int is_whole) {
    char byte;
    while (read(3, &byte, 1) == 1 && is_whole) {}
    await("../saved");
    CHECK(printf("%zd more\n", read(3, &byte, 1)) > 0);
}

static void new_result(void) { add("old/result", "once\n"), be_killed(); }

// For two ranks, of which only the first to come reads before the checkpoint.
static void share_pipe(int is_whole) {
    char byte;
    if (mkdir("claim", 0777) == 0) {
        while (read(3, &byte, 1) == 1 && is_whole) {}
        await("../saved");
        return;
    }
    while (access("../saved", F_OK)) usleep(10000);
    CHECK(printf("%zd more\n", read(3, &byte, 1)) > 0);
}

static void others_begun_pipe(void) { share_pipe(0); }

static void others_ended_pipe(void) { share_pipe(1); }

static void probed_pipe(void) {
    char byte;
    CHECK(read(3, &byte, 0) == 0);
    await("../saved");
    CHECK(printf("%zd more\n", read(3, &byte, 1)) > 0);
}

static void begun_pipe(void) { read_inherited(0); }

static void ended_pipe(void) { read_inherited(1); }

static void read_only_mapping(void) {
    int file = open("data", O_RDONLY);
    volatile char *shown = mmap(NULL, 3, PROT_READ, MAP_SHARED, file, 0);
    CHECK(shown != MAP_FAILED && close(file) == 0);
    be_saved();
    CHECK((file = open("data", O_WRONLY)) >= 0 && write(file, "new", 3) == 3 && close(file) == 0);
    CHECK(printf("it shows %c\n", shown[0]) > 0 && unlink("data") == 0);
    be_killed();
}

static void childs_drafts(void) {
    CHECK(mkdir("results", 0777) == 0);
    CHECK(system("cd results; touch lock; echo half > part; echo awaiting ../killed >&2; until [ -e ../../killed ]; do sleep 0.1; done;"
                 "echo whole >> part; mv part result; rm lock") == 0);
}

// `mesh` exists. The draft is older than the child.
static void childs_names(void) {
    CHECK(mkdir("work", 0777) == 0);
    add("work/draft", "result\n"), usleep(300000);
    CHECK(system("ln mesh work/mesh && test ! -e work/1 && mv work/draft work/1") == 0);
    be_killed();
}

// `result` exists.
static void childs_move(void) {
    CHECK(unlink("result") == 0);
    add("part", "new\n"), usleep(300000);
    CHECK(system("mv part result") == 0);
    be_killed();
}

static void *take_turns(void *unused) {
    for (int turn = 0, lock; turn < 40; turn++) {
        while ((lock = open("lock", O_WRONLY | O_CREAT | O_EXCL, 0666)) < 0) {}
        CHECK(write(lock, "held\n", 5) == 5 && close(lock) == 0 && unlink("lock") == 0);
    }
    return unused;
}

static void lock_file(void) {
    pthread_t threads[3];
    for (int index = 0; index < 3; index++) CHECK(pthread_create(&threads[index], NULL, take_turns, NULL) == 0);
    for (int index = 0; index < 3; index++) CHECK(pthread_join(threads[index], NULL) == 0);
    be_killed();
}

// It is never quiet. The last opening comes after the time for which a record may wait.
static void polled_parameters(void) {
    for (int turn = 0; access("../killed", F_OK) || turn == 0; turn++) {
        CHECK(close(open(turn ? "control" : "parameters", O_RDONLY)) == 0 && usleep(5000) == 0);
        if (turn == 40) fputs("awaiting ../killed\n", stderr);
    }
}

static void make_unless_found(const char *name) {
    if (!opendir(name)) CHECK(mkdir("results", 0777) == 0);
    be_killed();
}

static void sought_folder(void) { make_unless_found("results"); }

// It finds the folder in a way that is not hidden from it.
static void listed_folder(void) { make_unless_found("/proc/self/cwd/results"); }

// Another program delivers `incoming` when this has looked for it in vain, and before `../saved` is made.
static void polled_input(void) {
    if (access("../saved", F_OK)) CHECK(rename("incoming", "claimed") < 0 && truncate("incoming", 0) < 0);
    await("../saved");
    CHECK(rename("incoming", "claimed") == 0);
    be_killed();
}

// `data` exists. An old kernel has no `fchmodat2`.
static void other_ways(void) {
    struct stat status;
    CHECK(stat("data", &status) == 0 && printf("%o\n", status.st_mode) > 0 && dup2(open(".", O_RDONLY), 77) == 77);
    CHECK(syscall(452, AT_FDCWD, "data", 0600, 0) == 0 || errno == ENOSYS);
    CHECK(open("/proc/self/fd/77/new", O_WRONLY | O_CREAT | O_EXCL, 0666) >= 0);
    be_killed();
}

static pthread_barrier_t turn;

static void *run_commands(void *unused) {
    const char *commands[] = {"echo once >> first/log", "echo once >> second/log"};
    for (int shot = 0; shot < 2; shot++) {
        pthread_barrier_wait(&turn);
        CHECK(system(commands[shot]) == 0);
        pthread_barrier_wait(&turn);
    }
    return unused;
}

// One machine makes the folders, and another starts the children that write there.
static void childrens_folders(void) {
    pthread_t thread;
    CHECK(pthread_barrier_init(&turn, NULL, 2) == 0 && pthread_create(&thread, NULL, run_commands, NULL) == 0);
    for (int shot = 0; shot < 2; shot++) {
        CHECK(mkdir(shot ? "second" : "first", 0777) == 0);
        pthread_barrier_wait(&turn), pthread_barrier_wait(&turn);
    }
    CHECK(pthread_join(thread, NULL) == 0);
    be_killed();
}

enum { TREES = 60, CALLS = 60 };

static unsigned draw(unsigned bound) {
    static unsigned long state = 1;
    return (state = state * 6364136223846793005UL + 1442695040888963407UL) / (1UL << 33) % bound;
}

static void draw_name(char *name, int tree) {
    name += sprintf(name, "%d", tree);
    for (int depth = 1 + draw(5) / 2; depth > 0; depth--) name += sprintf(name, "/%c", 'a' + draw(3));
}

// Most of these calls fail, which must do no harm either.
static void *shuffle_trees(void *unused) {
    for (int call = 0; call < TREES * CALLS / 2; call++) {
        char name[32], other[32];
        int file = -1, tree = call % TREES;
        draw_name(name, tree), draw_name(other, tree);
        switch (draw(12)) {
        case 0: case 1: mkdir(name, 0777); break;
        case 2: remove(name); break;
        case 3: case 4: case 5: case 6: rename(name, other); break;
        case 7: chmod(name, draw(2) ? 0700 : 0755); break;
        case 8: close(open(name, O_WRONLY | O_CREAT, 0666)); break;
        case 9: file = open(name, O_WRONLY | O_CREAT | O_APPEND, 0666); break;
        case 10: file = open(name, O_WRONLY | O_TRUNC); break;
        default: lseek(file = open(name, O_WRONLY), draw(9), SEEK_SET);
        }
        if (file >= 0) CHECK(write(file, other, strlen(other)) > 0 && close(file) == 0);
    }
    return unused;
}

static void show_tree(const char *top) {
    struct stat status;
    char name[256];
    if (stat(top, &status)) return;
    printf("%s %o ", top, status.st_mode);
    FILE *file = S_ISREG(status.st_mode) ? fopen(top, "r") : NULL;
    for (int byte; file && (byte = getc(file)) != EOF;) putchar(byte ? byte : '0');
    CHECK(putchar('\n') > 0 && (!file || fclose(file) == 0));
    for (char last = 'a'; last <= 'c'; last++) snprintf(name, sizeof name, "%.200s/%c", top, last), show_tree(name);
}

// Random calls in many small trees, by two machines in turn. What it shows after the checkpoint is what has been put back.
static void shuffle(void) {
    pthread_t thread;
    char name[16];
    for (int tree = 0; tree < TREES; tree++) CHECK(sprintf(name, "%d", tree) > 0 && mkdir(name, 0777) == 0);
    shuffle_trees(NULL);
    be_saved();
    for (int tree = 0; tree < TREES; tree++) sprintf(name, "%d", tree), show_tree(name);
    CHECK(pthread_create(&thread, NULL, shuffle_trees, NULL) == 0 && pthread_join(thread, NULL) == 0);
    shuffle_trees(NULL);
    be_killed();
}

// The thread may be on another machine.
static void *patch_result(void *offset) {
    int file = open("image", O_WRONLY);
    CHECK(file >= 0 && pwrite(file, "new", 3, (long)offset) == 3 && close(file) == 0);
    return NULL;
}

// The draft is too large for the undo log. What is shown after the checkpoint is what has been put back.
static void large_result(void) {
    static const long places[] = {0, 1 << 20, 2 << 20, 1100L << 20};
    pthread_t thread;
    int file = open("work/draft", O_RDWR | O_CREAT, 0666);
    for (int index = 0; index < 4; index++) CHECK(pwrite(file, "old", 3, places[index]) == 3);
    be_saved();
    for (int index = 0; index < 4; index++) {
        char bytes[8] = "";
        CHECK(pread(file, bytes, 7, places[index]) > 0 && puts(bytes) >= 0);
    }
    CHECK(rename("work/draft", "work/image") == 0 && rename("work", "done") == 0 && mkdir("work", 0777) == 0);
    CHECK(rename("done/image", "image") == 0 && rmdir("done") == 0);
    add("work/draft", "the next\n");
    CHECK(pwrite(file, "new", 3, 0) == 3 && ftruncate(file, places[3]) == 0);
    CHECK(pthread_create(&thread, NULL, patch_result, (void *)places[1]) == 0 && pthread_join(thread, NULL) == 0);
    patch_result((void *)places[2]);
    be_killed();
}

static void given_parameters(void) {
    char text[8] = "";
    CHECK(pread(3, text, 7, 0) > 0 && fputs(text, stdout) >= 0);
    be_killed();
}

static void namesake(void) {
    struct stat status;
    CHECK(stat("work/mark", &status) == 0 && printf("%ld bytes\n", status.st_size) > 0);
    CHECK(unlink("work/mark") == 0 && rename("work", "done") == 0);
    add("done/mark", "done\n");
    be_killed();
}

static void flagged_append(void) {
    int file = open("log", O_WRONLY);
    CHECK(pwritev2(file, &(struct iovec){"next\n", 5}, 1, 0, RWF_APPEND) == 5);
    be_killed();
}

int main(int count, char **arguments) {
#define SCENE(name) if (count == 2 && !strcmp(arguments[1], #name)) return name(), 0
    SCENE(timeouts);
    SCENE(flagged_append);
    SCENE(namesake);
    SCENE(given_parameters);
    SCENE(large_result);
    SCENE(new_result);
    SCENE(private_folder);
    SCENE(begun_pipe);
    SCENE(probed_pipe);
    SCENE(mark);
    SCENE(childs_scratch);
    SCENE(ended_pipe);
    SCENE(others_begun_pipe);
    SCENE(others_ended_pipe);
    SCENE(model_for_update);
    SCENE(common_log);
    SCENE(link_to_create);
    SCENE(link_to_write);
    SCENE(link_to_update);
    SCENE(link_to_open_at);
    SCENE(link_to_resolve);
    SCENE(link_to_enter);
    SCENE(link_to_turn);
    SCENE(link_for_a_child_to_turn);
    SCENE(passing_parameters);
    SCENE(consumed_parameters);
    SCENE(local_parameters);
    SCENE(parameters_after_a_child);
    SCENE(parameters_beside_a_child);
    SCENE(parameters_beside_a_link);
    SCENE(relinked_parameters);
    SCENE(parameters_that_a_child_relinks);
    SCENE(link_that_children_turn);
    SCENE(produced_shots);
    SCENE(awaited_shots);
    SCENE(undumpable);
    SCENE(add_to_inherited);
    SCENE(deep_folder);
    SCENE(signal_thread);
    SCENE(long_write);
    SCENE(two_passes);
    SCENE(named_pipe);
    SCENE(inherited);
    SCENE(inherited_and_saved);
    SCENE(hard_link);
    SCENE(cut_twin);
    SCENE(folder_onto_link);
    SCENE(folder_in_place_of_link);
    SCENE(renamed_and_changed);
    SCENE(renamed_and_read);
    SCENE(symbolic_link);
    SCENE(input);
    SCENE(reopened);
    SCENE(mapped_and_renamed);
    SCENE(mapped_and_removed);
    SCENE(threads_scratch);
    SCENE(renamed_after_going_back);
    SCENE(spool);
    SCENE(settings);
    SCENE(local_service);
    SCENE(system_v);
    SCENE(removed_pipe);
    SCENE(own_output);
    SCENE(shared_log);
    SCENE(flooded_log);
    SCENE(failed_removal);
    SCENE(times);
    SCENE(read_only);
    SCENE(attributes);
    SCENE(modes);
    SCENE(same_owner);
    SCENE(other_owner);
    SCENE(mapped_and_rotated);
    SCENE(other_kind);
    SCENE(common_folder);
    SCENE(polled_input);
    SCENE(other_ways);
    SCENE(childrens_folders);
    SCENE(shuffle);
    SCENE(common_folder_and_saved);
    SCENE(common_folder_and_child);
    SCENE(common_folder_and_running_child);
    SCENE(deepest_first);
    SCENE(refused_claims);
    SCENE(removed_batch);
    SCENE(renamed_batch);
    SCENE(two_batches);
    SCENE(two_batches_in_haste);
    SCENE(parameters);
    SCENE(saved_and_parameters);
    SCENE(plugin);
    SCENE(new_parameters);
    SCENE(open_model);
    SCENE(read_only_mapping);
    SCENE(childs_drafts);
    SCENE(childs_names);
    SCENE(childs_move);
    SCENE(lock_file);
    SCENE(polled_parameters);
    SCENE(sought_folder);
    SCENE(listed_folder);
    SCENE(passed_alarm);
    SCENE(lease);
    SCENE(late_open);
    return 2;
}
