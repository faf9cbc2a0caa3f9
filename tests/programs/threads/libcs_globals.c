/* What libc keeps in globals of its own, and one thread sets for the next. Standard error is compared too. */
#include "common.h"
#include <err.h>
#include <error.h>
#include <grp.h>
#include <pwd.h>
#include <syslog.h>

static void print_name(void) { fputs("hook: ", stderr); }

static void *complain(void *unused) {
    errno = ENOENT;
    syslog(LOG_DEBUG, "masked");
    syslog(LOG_INFO, "logged %d %s %.1f %m", 1, "two", 3.0);
    warnx("warned");
    error(0, 0, "failed");
    return unused;
}

static void *rename_program(void *unused) {
    program_invocation_short_name = "renamed", error_print_progname = print_name;
    closelog();
    return unused;
}

static void names(void) {
    openlog("solver", LOG_PERROR, LOG_USER), setlogmask(LOG_UPTO(LOG_INFO));
    program_invocation_name = program_invocation_short_name + 1;
    finish(start(complain, NULL)), complain(NULL);
    finish(start(rename_program, NULL));
    finish(start(complain, NULL)), complain(NULL);
    printf("%u\n", error_message_count);
}

static pthread_barrier_t gate;

static void *fail_together(void *unused) {
    pthread_barrier_wait(&gate);
    error(0, 0, "failed");
    return unused;
}

static void count(void) {
    pthread_barrier_init(&gate, NULL, TEAM);
    team(fail_together);
    printf("%u\n", error_message_count);
}

static void *next_entries(void *unused) {
    struct passwd *user = getpwent();
    struct group group, *found;
    char room[4096];
    CHECK(getgrent_r(&group, room, 1, &found) == ERANGE && getgrent_r(&group, room, sizeof room, &found) == 0);
    printf("%s %s\n", user ? user->pw_name : "-", group.gr_name);
    return unused;
}

static void *start_over(void *unused) { return setpwent(), endgrent(), unused; }

static void accounts(void) {
    for (int round = 0; round < 2; round++) {
        finish(start(next_entries, NULL)), next_entries(NULL), finish(start(next_entries, NULL));
        finish(start(start_over, NULL));
    }
}

static void *draw(void *unused) { return printf("%ld\n", nrand48((unsigned short[3]){1, 2, 3})), unused; }

static void step(void) {
    lcong48((unsigned short[7]){1, 2, 3, 4005, 5, 6, 7});
    draw(NULL), finish(start(draw, NULL));
    srand48(1);
    draw(NULL), finish(start(draw, NULL));
}

int main(int argc, char **argv) {
#define STORY(name) (!strcmp(argv[1], #name) ? name() : (void)0)
    CHECK(argc == 2);
    STORY(names), STORY(count), STORY(accounts), STORY(step);
}
