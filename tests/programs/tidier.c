/* Notes its work in a log, in a table and in a file of its own, and ends once there is a file called "stop". After
   SIGINT or SIGUSR1 it spoils those files, and fails once there is one called "tidy". It outlives SIGHUP. */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static volatile sig_atomic_t asked;
static char table[8 << 20];

static void note(int number) { asked = number == SIGHUP ? asked : number, (void)!write(2, "asked\n", 6); }

static void mark(char letter) {
    int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0600), whole = open("table", O_WRONLY | O_CREAT, 0600);
    memset(table, letter, sizeof table);
    (void)!write(log, &letter, 1), (void)!write(whole, table, sizeof table), close(log), close(whole);
    close(creat((char[]){letter, 0}, 0600));
    fprintf(stderr, "marked %c\n", letter);
}

int main(void) {
    signal(SIGHUP, note), signal(SIGINT, note), signal(SIGUSR1, note);
    for (mark('a'); !asked && access("stop", F_OK); usleep(10000)) {}
    if (!asked) return 0;
    for (mark('y'); access("tidy", F_OK); usleep(10000)) {}
    mark('z');
    if (asked == SIGINT) signal(SIGINT, SIG_DFL), raise(SIGINT);
    return 85;
}
