/* Pages that one thread fills and then counts. Whoever sees the count must see the pages. */
#include "common.h"

enum { PAGES = 600, WORDS = 512, BATCH = 12 };

static volatile long filled, pages[PAGES][WORDS];

static void fill_batch(void) {
    for (long page = filled; page < filled + BATCH; page++) pages[page][0] = page + 1;
    filled += BATCH;
}

/* It looks at every page, so as to have old copies of those that are yet to be filled. */
static void read_all(void) {
    for (long page = 0; page < PAGES; page++) {
        long known = filled, value = pages[page][0];
        CHECK(page >= known || value == page + 1);
    }
}
