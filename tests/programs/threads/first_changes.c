/* `main` changes some settings just before it makes a thread, which changes them again and prints. */
#include "common.h"
#include <locale.h>

static void *do_nothing(void *unused) { return unused; }

static void report(void) { printf("%s %d\n", setlocale(LC_ALL, NULL), optind); }

static void *change(void *unused) {
    CHECK(setlocale(LC_ALL, "C"));
    optind = 1;
    dprintf(STDERR_FILENO, "changed\n");
    return report(), unused;
}

int main(void) {
    finish(start(do_nothing, NULL));
    CHECK(setlocale(LC_ALL, "C.UTF-8"));
    optind = 7;
    finish(start(change, NULL));
    report();
}
