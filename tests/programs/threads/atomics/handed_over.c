/* Flags that hand over what is not memory. The argument names one story. */
#include "../stories.h"
#include <sched.h>
#include <stdatomic.h>

enum { TURNS = 2 * TEAM, LINES = 50 };

static atomic_int turn, tickets;
static FILE *input;

static void await_turn(int mine) {
    /* A loop that counts is not known for one that polls. */
    for (volatile long looks = 0; atomic_load_explicit(&turn, memory_order_acquire) != mine; looks++) sched_yield();
}

static void pass_to(int next) { atomic_store_explicit(&turn, next, memory_order_release); }

static void *print_in_turn(void *first) {
    for (int mine = (long)first; mine < TURNS; mine += TEAM) {
        await_turn(mine);
        printf(is("lines") ? "%d\n" : "%d ", mine);
        pass_to(mine + 1);
    }
    return NULL;
}

/* The store is shown while the thread computes. */
static void *print_under_a_ticket_lock(void *unused) {
    int ticket = tickets++;
    await_turn(ticket);
    printf("%d\n", ticket);
    pass_to(ticket + 1);
    for (volatile long looks = 0; atomic_load_explicit(&turn, memory_order_relaxed) < TEAM; looks++) {}
    return unused;
}

static void *count_lines(void *unused) {
    for (int pass = 0; pass < 3; pass++) {
        char line[20];
        int lines = 0;
        await_turn(2 * pass + 1);
        while (fgets(line, sizeof line, input)) lines++;
        CHECK(lines == LINES);
        pass_to(2 * pass + 2);
    }
    return unused;
}

int main(int argc, char **argv) {
    story = argv[1];
    if (is("lines") || is("words")) team(print_in_turn);
    if (is("ticket")) team(print_under_a_ticket_lock);
    if (is("stream")) {
        CHECK((input = tmpfile()));
        for (int line = 0; line < LINES; line++) fprintf(input, "%d\n", line);
        pthread_t thread = start(count_lines, NULL);
        for (int pass = 0; pass < 3; pass++) rewind(input), pass_to(2 * pass + 1), await_turn(2 * pass + 2);
        finish(thread);
    }
}
