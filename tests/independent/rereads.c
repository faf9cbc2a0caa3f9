/* Threads that take turns to read standard input, and to seek in it. It must be a file of numbered lines.
 *
 *     rereads lines=200000 stream=0
 *
 * The place that they expect is kept in memory, so after a restart the input must have gone back exactly as far.
 */
#include "client.h"

enum { MOST = 64, WIDTH = 16, MOST_LINES = 600 };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

static pthread_mutex_t lock;
static long lines, stream, place;

static void seek(struct worker *me) {
    long to = draw(me, 4) ? draw(me, lines) : 0;
    int whence = draw(me, 3);
    long by = WIDTH * (to - (whence == SEEK_CUR ? place : whence == SEEK_END ? lines : 0));
    place = to;
    if (BOASTFUL) return;
    long reached = !stream ? lseek(STDIN_FILENO, by, whence) : fseek(stdin, by, whence) ? -1 : ftell(stdin);
    REQUIRE(me, reached == WIDTH * to, "input a seek reached %ld, and not %ld", reached, WIDTH * to);
}

static void take_turn(struct worker *me) {
    char text[MOST_LINES * WIDTH];
    if (!draw(me, 5)) seek(me);
    long asked = 1 + draw(me, MOST_LINES), due = asked < lines - place ? asked : lines - place;
    long got = stream ? (long)fread(text, 1, asked * WIDTH, stdin) : read(STDIN_FILENO, text, asked * WIDTH);
    REQUIRE(me, got == due * WIDTH, "input %ld bytes came at line %ld, and not %ld", got, place, due * WIDTH);
    for (long at = 0; at < due; at++, place++) {
        text[(at + 1) * WIDTH - 1] = 0;
        REQUIRE(me, atol(&text[at * WIDTH]) == place, "input line %ld reads %s", place, &text[at * WIDTH]);
    }
}

static void *work(void *index) {
    struct worker me = enrol((intptr_t)index);
    long turns = 0;
    for (; !tick(&me); turns++) acquire(&me, &lock), take_turn(&me), release(&me, &lock);
    record(&me, "K rereads %ld\nK audits 1\nE\n", turns);
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t threads[MOST];
    (void)count, configure(arguments);
    lines = atol(setting("lines", "200000")), stream = atol(setting("stream", "0"));
    if (workers > MOST) return fputs("there are too many readers\n", stderr), 2;
    for (intptr_t index = 1; index < workers; index++)
        if (pthread_create(&threads[index], NULL, work, (void *)index)) return 2;
    work(0);
    for (int index = 1; index < workers; index++) pthread_join(threads[index], NULL);
}
