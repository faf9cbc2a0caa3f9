#include "gate.h"

static volatile sig_atomic_t is_told;
static void note(int number) { is_told = write(2, "signalled\n", 10) > 0; }

int main(void) {
    gate("one");
    signal(SIGUSR1, note);
    gate("two");
    sleep(1);
    puts(is_told ? "told" : "never told");
}
