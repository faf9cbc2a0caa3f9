#include "common.h"

int finish_gather(void);

static void *work(void *unused) { finish_gather(); return 0; }

int main(void) {
    finish_gather();
    join(spawn(work, 0));
    int closed = finish_gather();
    ANSWER(closed == 3, "3 gathers were closed, and %d were counted", closed);
}
