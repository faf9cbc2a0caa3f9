/* Other programs can be run, and signal handlers can use shared memory. */
#include "common.h"
#include <signal.h>
#include <sys/wait.h>

static char *command;
static volatile sig_atomic_t alarms;

static void count_alarm(int signal) { alarms += signal == SIGALRM; }

static void *run_others(void *unused) {
    int status;
    char line[32];
    printf("system gave %d\n", WEXITSTATUS(system(command)));
    FILE *pipe = popen("echo $GREETING", "r");
    printf("popen gave %s", fgets(line, sizeof line, pipe));
    pclose(pipe);
    pid_t child = fork();
    if (child == 0) execlp("sh", "sh", "-c", command, NULL), _exit(127);
    CHECK(waitpid(child, &status, 0) == child);
    printf("fork and exec gave %d\n", WEXITSTATUS(status));
    return unused;
}

static void *dawdle(void *unused) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, NULL);
    usleep(100000);
    command[0] = 0;
    return unused;
}

int main(void) {
    command = strdup("exit 3");
    setenv("GREETING", "hello", 1);
    finish(start(run_others, NULL));
    run_others(NULL);

    struct sigaction action = {.sa_handler = count_alarm};
    sigfillset(&action.sa_mask);
    sigaction(SIGALRM, &action, NULL);
    raise(SIGALRM);
    pthread_t thread = start(dawdle, NULL);
    ualarm(20000, 0);
    finish(thread);
    printf("alarms %d\n", alarms);
    return 0;
}
