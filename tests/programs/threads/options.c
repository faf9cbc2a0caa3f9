/* Threads take turns at one scan of some arguments, and then each scans some that lie on its own stack. */
#include "common.h"
#include <getopt.h>

static char *words[] = {"solver", "first", "-abc", "second", "--size=3", "-xao", "value", "-obare", "--", "-b", NULL};
static int count = sizeof words / sizeof *words - 1, is_long;

static void *step(void *unused) {
    static const struct option names[] = {{"size", required_argument, NULL, 's'}, {0}};
    int letter = is_long ? getopt_long(count, words, "abco:", names, NULL) : getopt(count, words, "abco:");
    printf("%d %d %d %s\n", letter, optind, optopt, optarg ? optarg : "-");
    return (void *)(long)(letter != -1);
}

static void *scan_own(void *unused) {
    char word[] = "-ab", *own[] = {"own", word, NULL};
    optind = 1;
    for (int letter; (letter = getopt(2, own, "+ab")) != -1;) putchar(letter);
    return puts(""), unused;
}

int main(int argc, char **argv) {
    printf("%d %d %d\n", optind, opterr, optopt);
    is_long = argc > 1, opterr = 0;
    for (int turn = 0; turn % 4 ? finish(start(step, NULL)) : step(NULL);) turn++;
    for (int i = optind; i < count; i++) puts(words[i]);
    finish(start(scan_own, NULL)), finish(start(scan_own, NULL)), scan_own(NULL);
}
