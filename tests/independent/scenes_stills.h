/* Role 1 stores the values that are already there over many scratch pages, barrier after barrier, and then dies. */
#include <sys/syscall.h>

#ifdef THREADS
#define SYSTEM_CALL(name, ...) syscall(SYS_##name, __VA_ARGS__)
#else
#define SYSTEM_CALL(name, ...) name(__VA_ARGS__) /* ranks may get EFAULT from a raw one */
#endif

enum { STILL_PAGES = 192, STILL_STEPS = 70, ODD_PAGE = 100, EDITIONS = 6 };

static uint8_t *still_page(int page) { return s->bulk + page * PAGE; }

static void store_again(int page, int value) {
    for (int at = 0; at < PAGE; at++) ((volatile uint8_t *)still_page(page))[at] = value;
}

/* After the first step, the page `spared` is left alone. */
static void stand_still(int role, int spared) {
    if (role == 1) lockclock_mark_scratch(still_page(0), STILL_PAGES * PAGE);
    for (int step = 0; step < STILL_STEPS; step++) {
        for (int page = 0; role == 1 && page < STILL_PAGES; page++)
            if (!step || page != spared) store_again(page, 7);
        meet();
    }
}

static void bury_the_writer(int role) {
    if (role == 1) hear("passed0"), hear("passed2"), die();
    tell(role ? "passed2" : "passed0");
    if (role == 0) await_death(1);
}

SCENE(page_at_rest_among_still_ones) {
    stand_still(role, ODD_PAGE);
    bury_the_writer(role);
    if (role == 0) expect_bulk(still_page(ODD_PAGE), PAGE, 7);
}

/* Role 2 reads it once, and it changes only in the last step. */
SCENE(still_page_that_was_read) {
    if (role == 1) store_again(ODD_PAGE, 7);
    meet();
    if (role == 2) expect_bulk(still_page(ODD_PAGE), PAGE, 7);
    stand_still(role, -1);
    if (role == 1) store_again(ODD_PAGE, 8);
    meet();
    if (role == 2) tell("passed2"), hear("seen");
    if (role != 2) bury_the_writer(role);
    if (role == 0) expect_bulk(still_page(ODD_PAGE), PAGE, 8), tell("seen");
}

/* Role 2 reads it once, and it never changes. */
SCENE(still_page_that_is_held) {
    for (int page = 0; role == 1 && page < STILL_PAGES; page++) store_again(page, 7);
    meet();
    if (role == 2) expect_bulk(still_page(ODD_PAGE), PAGE, 7);
    stand_still(role, -1), stand_still(role, -1);
    if (role == 2) tell("passed2"), hear("seen");
    if (role != 2) bury_the_writer(role);
    if (role == 0) expect_bulk(still_page(ODD_PAGE), PAGE, 7), tell("seen");
}

/* Like a checkpoint, it is rewritten now and then, which is not barrier after barrier. */
SCENE(seldom_rewritten_page) {
    for (int edition = 1; edition <= EDITIONS; edition++) {
        if (role == 1) store_again(ODD_PAGE, edition);
        for (int step = 0; step < STILL_STEPS; step++) meet();
    }
    bury_the_writer(role);
    if (role == 0) expect_bulk(still_page(ODD_PAGE), PAGE, EDITIONS);
}

SCENE(still_page_gets_a_saved_write) {
    stand_still(role, -1);
    if (role == 1) UNDER(A, still_page(ODD_PAGE)[0] = 8);
    bury_the_writer(role);
    if (role == 0) UNDER(A, EXPECT(still_page(ODD_PAGE)[0], 8), expect_bulk(still_page(ODD_PAGE) + 1, PAGE - 1, 7));
}

SCENE(still_page_changes_in_a_dead_section) {
    if (role == 1) UNDER(A, store_again(ODD_PAGE, 7));
    stand_still(role, -1);
    if (role == 1) lock(A), store_again(ODD_PAGE, 8);
    bury_the_writer(role);
    if (role == 0) UNDER(A, expect_bulk(still_page(ODD_PAGE), PAGE, 7));
}

/* The job may stop, but must not show the value that stood for so long. */
SCENE(still_page_changes_and_dies) {
    stand_still(role, -1);
    if (role == 1) store_again(ODD_PAGE, 8);
    meet();
    bury_the_writer(role);
    if (role == 0) expect_bulk(still_page(ODD_PAGE), PAGE, 8);
}

/* System calls are handed pages at each step, and store to none: they get no bytes, ask for none, or only read. */
SCENE(system_calls_rewrite_nothing) {
    int nothing = open("/dev/null", O_RDWR), zeroes = open("/dev/zero", O_RDONLY);
    for (int page = 0; role == 1 && page < STILL_PAGES; page++) store_again(page, 7);
    for (int step = 0; step < STILL_STEPS; step++) {
        if (role == 1) EXPECT(SYSTEM_CALL(read, nothing, still_page(0), ODD_PAGE / 2 * PAGE), 0);
        if (role == 1) EXPECT(SYSTEM_CALL(read, zeroes, still_page(ODD_PAGE / 2), 0), 0);
        if (role == 1) EXPECT(SYSTEM_CALL(write, nothing, still_page(ODD_PAGE), 64 * PAGE), 64 * PAGE);
        meet();
    }
    bury_the_writer(role);
    if (role == 0) expect_bulk(still_page(0), STILL_PAGES * PAGE, 7);
}
