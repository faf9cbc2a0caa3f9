/* Adds to its log, or writes the file that its argument names, between gates. After SIGINT it replaces its status, and fails.
   A gate opens once there is a file of its name. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t asked;
static void ask(int number) { asked = number; }

static void gate(const char *name) {
    int before = asked;
    for (fprintf(stderr, "at %s\n", name); asked == before && access(name, F_OK);) usleep(10000);
}

static void put(const char *name, const char *mode, const char *text) {
    FILE *file = fopen(name, mode);
    if (fputs(text, file) < 0 || fclose(file)) exit(3);
}

static void report(const char *text) {
    put("log", "a", text), put("draft", "w", text);
    if (rename("draft", "status")) exit(3);
}

int main(int count, char **words) {
    signal(SIGINT, ask);
    report("begun\n"), gate("one");
    report("going on\n"), gate("two");
    /* One end of a pipe puts checkpoints off. */
    int ends[2];
    if (pipe(ends) || close(ends[1])) return 3;
    count > 1 ? put(words[1], "w", "a text that is longer than the log\n") : report("ending\n");
    gate("three");
    return asked ? 85 : 0;
}
