/* Threads that are confined by seccomp or Landlock. The argument names one story. */
#include "common.h"
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

static pthread_barrier_t barrier;

static void filter_call(int call, int verdict, int flags, int by_prctl) {
    struct sock_filter code[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1),
                                 BPF_STMT(BPF_RET | BPF_K, verdict), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    struct sock_fprog filter = {4, code};
    CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
    CHECK((by_prctl ? prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) : syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &filter)) == 0);
}

static void forbid(int call, int flags, int by_prctl) { filter_call(call, SECCOMP_RET_ERRNO | EDOM, flags, by_prctl); }

static int is_forbidden(int call) { return syscall(call, "no/such/place", 0) < 0 && errno == EDOM; }

static void *report(void *unused) {
    printf("%d %d %d\n", is_forbidden(SYS_mkdir), is_forbidden(SYS_rmdir), prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0));
    return unused;
}

static void *report_later(void *unused) {
    pthread_barrier_wait(&barrier);
    return report(unused);
}

static void *confine_further(void *unused) {
    report(NULL), forbid(SYS_rmdir, 0, 1), finish(start(report, NULL));
    return unused;
}

static void filters(void) {
    pthread_t elder = start(report_later, NULL);
    forbid(SYS_mkdir, 0, 0), finish(start(confine_further, NULL)), finish(start(report, NULL));
    pthread_barrier_wait(&barrier), finish(elder);
}

static void all_at_first(void) { forbid(SYS_mkdir, SECCOMP_FILTER_FLAG_TSYNC, 0), finish(start(report, NULL)); }

static void *confine_all(void *unused) {
    forbid(SYS_rmdir, 0, 0), forbid(SYS_mkdir, SECCOMP_FILTER_FLAG_TSYNC, 0);
    return unused;
}

static void all_at_last(void) {
    pthread_t elder = start(report_later, NULL);
    finish(start(confine_all, NULL)), pthread_barrier_wait(&barrier), finish(elder);
    finish(start(report, NULL)), report(NULL);
}

static void *try_files(void *unused) {
    FILE *inside = fopen("inside/file", "w"), *outside = fopen("file", "w");
    printf("%d %d\n", inside != NULL, outside != NULL);
    return unused;
}

static void rules(void) {
    enum { ACCESS = LANDLOCK_ACCESS_FS_WRITE_FILE | LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_READ_DIR | LANDLOCK_ACCESS_FS_MAKE_REG };
    int ruleset = syscall(SYS_landlock_create_ruleset, &(uint64_t){ACCESS}, sizeof(uint64_t), 0);
    if (ruleset < 0) return; /* This kernel has no Landlock. */
    mkdir("inside", 0777);
    struct landlock_path_beneath_attr rule = {ACCESS, open("inside", O_PATH)};
    CHECK(syscall(SYS_landlock_add_rule, ruleset, LANDLOCK_RULE_PATH_BENEATH, &rule, 0) == 0);
    CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && syscall(SYS_landlock_restrict_self, ruleset, 0) == 0);
    close(ruleset), close(rule.parent_fd), team(try_files);
}

static void *run_command(void *command) {
    CHECK(system(command) == 0);
    return NULL;
}

static void no_sockets(void) {
    filter_call(SYS_socket, SECCOMP_RET_KILL_PROCESS, 0, 1), finish(start(run_command, "echo child"));
}

/* A filter that allows sockets takes nothing from a child. */
static void heir(void) {
    CHECK(dup2(open(".", O_TMPFILE | O_RDWR, 0644), 7) == 7);
    forbid(SYS_rmdir, 0, 1), finish(start(run_command, "echo child >&7"));
    printf("%ld\n", lseek(7, 0, SEEK_CUR));
}

/* Without sockets a child inherits as it does on another machine. This one prints when its thread has ended. */
static void late_child(void) {
    CHECK(ftell(stdout) == 0);
    forbid(SYS_socket, 0, 1);
    finish(start(run_command, "(until [ -e go -o ! -e confined ]; do sleep 0.1; done; echo child; touch printed) &"));
    CHECK(close(creat("go", 0644)) == 0);
    while (access("printed", F_OK)) usleep(10000);
}

int main(int count, char **arguments) {
#define STORY(name) (!strcmp(arguments[1], #name) ? name() : (void)0)
    CHECK(count == 2 && pthread_barrier_init(&barrier, NULL, 2) == 0);
    STORY(filters), STORY(all_at_first), STORY(all_at_last), STORY(rules), STORY(no_sockets), STORY(heir), STORY(late_child);
}
