/* Gets ready for signals in ways that cannot simply be counted. It passes each stage once there is a file of that name. */
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void take(int number) { (void)!write(2, "asked\n", 6); }

static void stage(const char *name) {
    fprintf(stderr, "before %s\n", name);
    while (access(name, F_OK)) usleep(10000);
}

int main(int count, char **words) {
    signal(SIGUSR2, take);
    if (!strcmp(words[1], "ignores")) signal(SIGHUP, SIG_IGN), stage("middle"), signal(SIGHUP, SIG_DFL);
    if (!strcmp(words[1], "late")) signal(SIGHUP, take), stage("middle"), sleep(1), signal(SIGUSR1, take);
    if (!strcmp(words[1], "once")) {
        /* Going back gives no SIGWINCH again. */
        sigset_t cue;
        sigemptyset(&cue), sigaddset(&cue, SIGWINCH), sigprocmask(SIG_BLOCK, &cue, NULL);
        fputs("waiting\n", stderr);
        while (sigwaitinfo(&cue, NULL) < 0) {}
        signal(SIGTERM, take);
    }
    stage("stop");
}
