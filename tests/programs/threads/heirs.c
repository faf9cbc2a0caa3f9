/* The program has one table of descriptors, which a child inherits whichever thread starts it. The input has the numbers to 1000. */
#include "stories.h"
#include <pty.h>
#include <spawn.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <wchar.h>

static volatile int global, is_child;

static void note_fork(void) { is_child = 1; }

static void *fail_to_start(void *unused) {
    volatile int *shared = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    volatile int *copied = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    volatile char *file = map_file("mapped", 4096);
    for (volatile int is_vfork = 0; is_vfork < 2; is_vfork++) {
        volatile int local = 0;
        global = shared[0] = shared[1] = *copied = 0;
        pid_t child = is_vfork ? vfork() : fork();
        if (child == 0) {
            shared[1] = 1, file[is_vfork] = 'c';
            execlp("no-such-tool", "tool", NULL);
            global = local = shared[0] = *copied = errno;
            _exit(127);
        }
        CHECK(waitpid(child, NULL, 0) == child);
        printf("%d %d %d %d %d\n", global, local, shared[0], shared[1], *copied);
    }
    pid_t child = vfork();
    if (child == 0) setenv("HEIRS_OWN", "1", 1), execlp("true", "true", NULL), _exit(127);
    CHECK(waitpid(child, NULL, 0) == child && getenv("PATH") && !is_child);
    return unused;
}

static const char *command;

static void *run_in_every_way(void *unused) {
    char *arguments[] = {"sh", "-c", (char *)command, NULL};
    static char text[1 << 22];
    dprintf(1, "system %d\n", system(command));
    FILE *output = popen(command, "r");
    size_t count = fread(text, 1, sizeof text, output);
    dprintf(1, "%.*s%zu bytes, pclose %d\n", count < 99 ? (int)count : 99, text, count, pclose(output));
    for (int forks = 0, status; forks < 2; forks++) {
        pid_t child = forks ? fork() : -1;
        if (child == 0) execvp("sh", arguments), _exit(127);
        CHECK(forks || posix_spawnp(&child, "sh", NULL, NULL, arguments, environ) == 0);
        CHECK(waitpid(child, &status, 0) == child);
        dprintf(1, "child %d\n", status);
    }
    return unused;
}

static void run_in_thread(const char *words) { command = words, in_thread(run_in_every_way); }

/* All are alive at once, and none uses its inheritance. */
static void *start_many(void *unused) {
    pid_t children[40];
    for (int index = 0; index < 40; index++) {
        if ((children[index] = fork()) == 0) execlp("sleep", "sleep", "600", NULL), _exit(127);
        CHECK(children[index] > 0);
    }
    for (int index = 0, status; index < 40; index++) {
        CHECK(kill(children[index], SIGKILL) == 0 && waitpid(children[index], &status, 0) > 0 && WIFSIGNALED(status));
    }
    return unused;
}

static void *redirect(void *unused) {
    int screen = dup(1), file = open("first", O_WRONLY | O_CREAT, 0644), number, sum = 0;
    CHECK(close(1) == 0 && dup(file) == 1 && write(file, "own\n", 4) == 4);
    puts("by dup"), fflush(stdout);
    CHECK(close(file) == 0 && dup2(open("second", O_WRONLY | O_CREAT, 0644), 1) == 1);
    puts("by dup2"), fflush(stdout);
    CHECK(dup2(screen, 1) == 1);
    file = open("../input", O_RDONLY);
    CHECK(close(0) == 0 && dup(file) == 0 && close(file) == 0);
    while (scanf("%d", &number) == 1) sum += number;
    printf("sum %d\n", sum);
    return unused;
}

static void *close_input_and_go_on(void *unused) {
    FILE *file = fopen("first", "w");
    int ends[2];
    CHECK(close(0) == 0);
    if (is("missed")) CHECK(pipe(ends) == 0 && write(ends[1], "1", 1) == 1 && getchar() == '1');
    CHECK(fputs("text\n", file = freopen("second", "w", file)) >= 0 && fclose(file) == 0);
    CHECK(fputws(L"text\n", file = fopen("wide", "w,ccs=UTF-16LE")) >= 0 && fclose(file) == 0);
    return unused;
}

static int passed(int file) {
    int ends[2];
    _Alignas(struct cmsghdr) char room[CMSG_SPACE(sizeof file)] = {0}, byte = 0;
    struct msghdr message = {
        .msg_iov = &(struct iovec){&byte, 1}, .msg_iovlen = 1, .msg_control = room, .msg_controllen = sizeof room};
    struct cmsghdr *header = CMSG_FIRSTHDR(&message);
    *header = (struct cmsghdr){.cmsg_len = CMSG_LEN(sizeof file), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    memcpy(CMSG_DATA(header), &file, sizeof file);
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
    CHECK(sendmsg(ends[0], &message, 0) == 1 && recvmsg(ends[1], &message, 0) == 1);
    memcpy(&file, CMSG_DATA(header), sizeof file);
    return file;
}

static void *receive(void *unused) {
    int master, terminal, file = passed(is("sent") ? 3 : open("wanted", O_CREAT | O_WRONLY, 0644));
    CHECK(write(file, "mine", 4) == 4 && close(file) == 0);
    if (openpty(&master, &terminal, NULL, NULL, NULL) == 0) CHECK(isatty(terminal) && close(terminal) == 0);
    return unused;
}

static void *print_and_tell(void *unused) { return printf("thread "), printf("at %ld\n", ftell(stdout)), unused; }

static void *count_once(void *unused) {
    await_cue("begun");
    __atomic_fetch_add(&global, 1, __ATOMIC_SEQ_CST);
    cue("counted");
    return unused;
}

static void *flush_and_look(void *unused) {
    struct stat status;
    CHECK(printf("unfinished") > 0 && fflush(stdout) == 0 && stat("report", &status) == 0);
    printf(", at %ld\n", status.st_size), fflush(stdout);
    return unused;
}

static void *count_under_a_files_lock(void *unused) {
    int file = open("lock", O_RDWR | O_CREAT, 0644);
    for (int i = 0; i < 50; i++) {
        CHECK(fcntl(file, F_OFD_SETLKW, &(struct flock){.l_type = F_WRLCK}) == 0);
        global++;
        CHECK(fcntl(file, F_OFD_SETLK, &(struct flock){.l_type = F_UNLCK}) == 0);
    }
    return unused;
}

int main(int argc, char **argv) {
    begin(argc, argv);
    if (is("stores")) {
        pthread_atfork(NULL, NULL, note_fork);
        fail_to_start(NULL), in_thread(fail_to_start), fail_to_start(NULL);
    } else if (is("input")) {
        run_in_thread("read line; echo $line >>log");
        printf("next %c\n", getchar());
    } else if (is("redirected") || is("captured")) {
        int screen = dup(1);
        CHECK(dup2(open("captured", O_WRONLY | O_CREAT, 0644), 1) == 1 && dup2(1, 2) == 2);
        run_in_thread(is("captured") ? "echo out; echo error >&2; seq 300000" : "echo out; echo error >&2; echo screen >&3");
        CHECK(dup2(screen, 1) == 1);
    } else if (is("files")) {
        int file = open("data", O_RDWR | O_CREAT, 0644), hidden = open("data", O_RDWR | O_CLOEXEC);
        CHECK(file == 3 && hidden == 4 && close(0) == 0);
        run_in_thread("exec >>log; echo line >&3; cat /dev/fd/3; for it in 0 4; do test -e /dev/fd/$it; echo $?; done");
        printf("at %ld\n", lseek(file, 0, SEEK_CUR));
    } else if (is("pipe") || is("unused-pipe")) {
        int ends[2];
        CHECK(pipe(ends) == 0);
        run_in_thread(is("pipe") ? "echo line >&4" : "echo line >>log");
    } else if (is("many")) {
        int ends[2];
        CHECK(pipe(ends) == 0);
        in_thread(start_many);
    } else if (is("redirect")) {
        in_thread(redirect);
    } else if (is("closed") || is("missed")) {
        in_thread(close_input_and_go_on);
    } else if (is("received") || is("sent")) {
        for (int i = 0; i < 100; i++) CHECK(open("mains", O_RDWR | O_CREAT, 0644) >= 0);
        in_thread(receive);
    } else if (is("overtaking")) {
        int copy = dup(1), ends[2];
        in_thread(nothing);
        CHECK(pipe(ends) == 0 && write(1, "a ", 2) == 2 && sendfile(1, 0, NULL, 2) == 2 && write(1, "b ", 2) == 2);
        CHECK(splice(0, NULL, ends[1], NULL, 2, 0) == 2 && splice(ends[0], NULL, 1, NULL, 2, 0) == 2);
        CHECK(write(1, "c ", 2) == 2 && write(copy, "3\n", 2) == 2);
    } else if (is("offsets")) {
        puts("......"), fflush(stdout), fputs("error\n", stderr);
        in_thread(print_and_tell);
        long end = ftell(stdout);
        CHECK(fseek(stdout, 0, SEEK_SET) == 0 && printf("%ld", end) > 0 && fseek(stdout, 0, SEEK_END) == 0);
        fflush(stdout), in_thread(print_and_tell), print_and_tell(NULL), fflush(stdout);
        run_in_thread("echo child");
    } else if (is("long-sendfile") || is("long-write")) {
        static __thread char bytes[1 << 20];
        int file = open(".", O_TMPFILE | O_RDWR, 0644), screen = dup(1), ends[2];
        CHECK(ftruncate(file, sizeof bytes) == 0 && socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) == 0);
        command = "head -c 1; mkdir begun; until [ -d counted -o ! -d ../out ]; do sleep 0.1; done; wc -c";
        if (fork() == 0) dup2(ends[1], 0), execlp("sh", "sh", "-c", command, NULL), _exit(127);
        pthread_t thread = start(count_once, NULL);
        CHECK(dup2(ends[0], 1) == 1);
        long sent = is("long-write") ? write(1, bytes, sizeof bytes) : sendfile(1, file, NULL, sizeof bytes);
        CHECK(dup2(screen, 1) == 1 && close(ends[0]) == 0 && wait(NULL) > 0);
        finish(thread), printf("sent %ld\n", sent);
    } else if (is("flushed")) {
        CHECK(freopen("report", "w", stdout));
        in_thread(flush_and_look);
    } else if (is("counted")) {
        team(count_under_a_files_lock);
        printf("%d\n", global);
    } else if (is("dated")) {
        char *mapping = map_file("mapped", 1 << 16);
        int file = open("mapped", O_RDWR);
        struct timespec dates[] = {{1000}, {1000}};
        struct stat status;
        memset(mapping, 'x', 1 << 16);
        printf("data at %ld\n", lseek(file, 0, SEEK_DATA));
        for (int is_named = 0; is_named < 2; is_named++, mapping = map_file("mapped", 1 << 16)) {
            mapping[is_named] = 'y';
            CHECK((is_named ? utimensat(AT_FDCWD, "mapped", dates, 0) : futimens(file, dates)) == 0);
            CHECK(munmap(mapping, 1 << 16) == 0 && fstat(file, &status) == 0);
            printf("dated %ld\n", status.st_mtime);
        }
    } else if (is("no-input")) {
        char byte;
        int count = read(0, &byte, 1), error = errno;
        printf("%d %d %d\n", count, error, open("first", O_WRONLY | O_CREAT, 0644));
    } else {
        CHECK(!"a story");
    }
    return 0;
}
