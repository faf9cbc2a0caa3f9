/* What libc has given main is good in a thread: pointers to its static results, and the process's number. */
#include "common.h"
#include <pwd.h>
#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <time.h>

static struct tm *date;
static char *date_text;
static struct passwd *user;
static pid_t process;

static void *use(void *unused) {
    cpu_set_t cores;
    CHECK(date->tm_year == 101 && strcmp(date_text, "Sun Sep  9 01:46:40 2001\n") == 0);
    CHECK(user == NULL || user->pw_uid == getuid());
    CHECK(getpid() == process);
    CHECK(syscall(SYS_tgkill, process, syscall(SYS_gettid), 0) == 0);
    CHECK(sched_getaffinity(process, sizeof cores, &cores) == 0);
    return unused;
}

int main(void) {
    date = gmtime(&(time_t){1000000000});
    date_text = asctime(date);
    user = getpwuid(getuid());
    process = getpid();
    team(use);
}
