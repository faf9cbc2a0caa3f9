// Usage: stoppable STEPS [HABIT]. Three threads take steps. After each, `main` prints a line and changes some files.
//
// It rests half way until `../go` exists, so that a test is never too late to stop it. The habit is one that is in the way
// of a stop by SIGTERM.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))

#define SLOW "until [ -e ../go ]; do touch ../waiting; sleep 0.1; done"
// A command that turns SIGTERM into an ordinary failure, and notes the id of the process that does so.
#define TIDY "trap 'exit 1' TERM; sh -c 'echo $PPID' > ../tidy; until [ -e ../go ]; do sleep 0.05; done"

enum { THREADS = 3, WORDS = 1 << 14 };
static pthread_barrier_t barrier;
static unsigned long field[THREADS][WORDS];
static pthread_mutex_t news = PTHREAD_MUTEX_INITIALIZER;
static long steps;
static const char *habit = "";
static FILE *traces, *scratch;
static volatile sig_atomic_t is_told_to_leave;

static int has(const char *name) { return !strcmp(habit, name); }

static void add(const char *name, const char *text) {
    FILE *file = fopen(name, "a");
    CHECK(file && fputs(text, file) >= 0 && fclose(file) == 0);
}

static void *run_slow_child(void *unused) {
    printf("the child gave %d\n", system(SLOW));
    return unused;
}

static void leave_soon(int signal) { is_told_to_leave = signal; }

// The handler runs only when `../sent` exists, and while a child does.
static void hold_sigterm_beside_a_child(void) {
    static const char BUSY[] =
        "(until [ -e ../over ]; do sleep 0.01; : >../reaped; done) & cat; : >../over; wait";
    sigset_t term;
    FILE *child = popen(has("late_handler") ? "exec cat" : has("late_beside_loop") ? BUSY : "/bin/true; : >../reaped; exec cat", "w");
    while (!has("late_handler") && access("../reaped", F_OK)) usleep(10000);
    usleep(200000);
    signal(SIGTERM, leave_soon);
    CHECK(child && sigemptyset(&term) == 0 && sigaddset(&term, SIGTERM) == 0 && pthread_sigmask(SIG_BLOCK, &term, NULL) == 0);
    fprintf(stderr, "resting\n");
    while (access("../sent", F_OK)) usleep(10000);
    CHECK(pthread_sigmask(SIG_UNBLOCK, &term, NULL) == 0 && pclose(child) == 0);
}

static void rest(void) {
    pthread_t thread;
    if (has("question")) CHECK(system("exit 1") != 0);
    if ((has("late_handler") || has("late_beside_script") || has("late_beside_loop")) && access("../go", F_OK)) hold_sigterm_beside_a_child();
    fputs("resting\n", stderr);
    if (has("slow_child")) run_slow_child(NULL);
    if (has("threads_child")) CHECK(pthread_create(&thread, NULL, run_slow_child, NULL) == 0 && pthread_join(thread, NULL) == 0);
    if (has("tidy_orphan")) CHECK(system("(" TIDY "; touch archive) &") == 0);
    if (has("unwatched_child")) {
        signal(SIGCHLD, SIG_IGN);
        if (!fork()) execlp("sh", "sh", "-c", TIDY "; touch archive", NULL), _exit(1);
    }
    if (has("named_pipe") && access("../go", F_OK)) {
        FILE *model = fopen("../pipe", "r");
        CHECK(model && getc(model) == EOF && fclose(model) == 0);
        fputs("it has ended\n", stderr);
    }
    if (has("service") && access("../go", F_OK)) {
        struct sockaddr_un address = {AF_UNIX, "../service"};
        int line = socket(AF_UNIX, SOCK_STREAM, 0);
        CHECK(connect(line, (struct sockaddr *)&address, sizeof address) == 0 && recv(line, &address, 1, 0) == 0 && close(line) == 0);
    }
    /* A shell tells of a foreground command's death, and that write would wait for a warden which the test holds back. */
    if (has("obliging_child"))
        CHECK(system("trap 'exit 0' TERM; until [ -e ../go ]; do (" SLOW ") & wait; done; touch archive") == 0);
    if (has("obliging_orphan")) CHECK(system("(trap 'exit 0' TERM; " SLOW ") &") == 0);
    if (has("orphan")) CHECK(system("(" SLOW ") &") == 0);
    if (has("tidy_child") || has("tidy_grandchild")) {
        int status = system(has("tidy_child") ? TIDY : "(" TIDY ") || exit 1");
        printf("the child gave %d\n", status);
        if (status) CHECK(write(2, "it has failed\n", 14) > 0);
    }
    while (access("../go", F_OK) && !is_told_to_leave) {
        if (has("children")) CHECK(system("true") == 0);
        usleep(10000);
        pthread_mutex_lock(&news), pthread_mutex_unlock(&news);
    }
    if (is_told_to_leave) exit(0);
    while ((has("tidy_orphan") || has("unwatched_child")) && access("archive", F_OK)) usleep(10000);
    if (access("../quit", F_OK) == 0) puts("quitting"), fflush(stdout), raise(SIGTERM);
    if (access("../fail", F_OK) == 0) exit(5);
}

static void report(long step) {
    char line[64];
    unsigned long sum = field[0][0] + field[1][64] + field[2][128];
    snprintf(line, sizeof line, "step %ld %lx\n", step, sum);
    CHECK(fputs(line, stdout) >= 0 && fflush(stdout) == 0 && fputs(line, traces) >= 0 && fflush(traces) == 0);
    add("log", line);
    add("draft", line);
    if (step % 7 == 0) CHECK(rename("draft", "latest") == 0);
    int table = open("table", O_RDWR | O_CREAT, 0666);
    unsigned long entry = 0;
    CHECK(pread(table, &entry, 8, step % 5 * 8) >= 0 && (entry += sum, pwrite(table, &entry, 8, step % 5 * 8) == 8));
    CHECK(close(table) == 0 && (!scratch || (fputs(line, scratch) >= 0 && fflush(scratch) == 0)));
    if (step == steps / 2) rest();
}

static void *work(void *argument) {
    long me = (long)argument;
    for (long step = 0; step < steps; step++) {
        for (long word = 0; word < WORDS; word += 64) field[me][word] = field[me][word] * 31 + step + word;
        usleep(5000);
        pthread_barrier_wait(&barrier);
        if (me == 0) report(step);
        pthread_barrier_wait(&barrier);
    }
    return NULL;
}

static void leave_at_once(int signal) { _exit(signal == SIGTERM); }

static void *listen_for(void *signals) {
    int signal;
    CHECK(sigwait(signals, &signal) == 0);
    is_told_to_leave = signal;
    pthread_mutex_lock(&news), pthread_mutex_unlock(&news);
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t threads[THREADS];
    sigset_t all, usual;
    steps = atol(arguments[1]);
    if (count > 2) habit = arguments[2];
    if (has("exiting_handler")) signal(SIGTERM, leave_at_once);
    if (has("polite_handler")) signal(SIGTERM, leave_soon);
    if (has("spent_handler")) {
        CHECK(sigaction(SIGTERM, &(struct sigaction){.sa_handler = leave_soon, .sa_flags = SA_RESETHAND}, NULL) == 0);
        CHECK(raise(SIGTERM) == 0 && is_told_to_leave);
        is_told_to_leave = 0;
    }
    if (has("sigwait")) {
        static sigset_t term;
        CHECK(sigaddset(&term, SIGTERM) == 0 && pthread_sigmask(SIG_BLOCK, &term, NULL) == 0);
        CHECK(pthread_create(threads, NULL, listen_for, &term) == 0);
    }
    for (int turn = 0; has("watchdog") && turn < 50; turn++) {
        signal(SIGTERM, leave_soon);
        CHECK(system(turn % 2 || has("children_only") ? "kill $PPID" : "sh -c \"kill $PPID\"; :") == 0);
        while (!is_told_to_leave) usleep(1000);
        is_told_to_leave = 0;
    }
    if (has("background_timer")) {
        sigset_t term;
        signal(SIGTERM, leave_soon);
        CHECK(sigemptyset(&term) == 0 && sigaddset(&term, SIGTERM) == 0 && sigprocmask(SIG_BLOCK, &term, NULL) == 0);
        FILE *script = popen("/bin/true; ( (until [ -e calm ]; do sleep 0.05; done; /bin/kill $PPID; rm calm) & ); exec cat", "w");
        for (int look = 0; look < 50; look++) usleep(10000);
        CHECK(script && close(creat("calm", 0644)) == 0);
        while (!access("calm", F_OK)) usleep(10000);
        CHECK(sigprocmask(SIG_UNBLOCK, &term, NULL) == 0 && is_told_to_leave && pclose(script) == 0);
        is_told_to_leave = 0;
    }
    if (has("first_child")) CHECK(system("true") == 0);
    if (has("scribbler")) CHECK(system("for disk in other*/; do echo image > \"$disk\"image || :; done 2>&-") == 0);
    long start = has("large_tmpfile") ? 256 << 20 : has("sparse_tmpfile") ? 1L << 40 : 0;
    if (has("tmpfile") || start) CHECK(scratch = tmpfile());
    static char zeroes[1 << 20];
    for (long at = 0; has("large_tmpfile") && at < start; at += sizeof zeroes) CHECK(fwrite(zeroes, sizeof zeroes, 1, scratch));
    if (start) CHECK(fseek(scratch, start, SEEK_SET) == 0);
    CHECK((traces = fopen("traces", "w")) && pthread_barrier_init(&barrier, NULL, THREADS) == 0);
    has("blocked") ? sigfillset(&all) : sigemptyset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &usual);
    for (long me = 1; me < THREADS; me++) CHECK(pthread_create(&threads[me], NULL, work, (void *)me) == 0);
    pthread_sigmask(SIG_SETMASK, &usual, NULL);
    work(0);
    for (long me = 1; me < THREADS; me++) pthread_join(threads[me], NULL);
    if (scratch) CHECK(fseek(scratch, start, SEEK_SET) == 0);
    for (int byte; scratch && (byte = getc(scratch)) != EOF;) putchar(byte);
    return 0;
}
