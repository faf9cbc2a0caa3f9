/* A threads client that records what it does with atomics, files, signals, mappings and children, for chores.py.
 *
 *     chores only=tewpsmc least=0
 *
 * Each letter is a chore, and so is r, which renames and removes files. A worker does `least` of them however late it is.
 * Beside the lines of client.h, it records:
 *
 *     t counter  (about to draw)       T counter ticket      N counter value  (at the end)
 *     j number  (of the section in which it is about to draw)      J  (that has been saved)
 *     e number  (about to exchange)    Y worker number  (what the exchange gave back)
 *     w number  (about to write to main's descriptor)        D number  (that has returned)
 *     P turn  (printed to main's stream, in a section that is saved)
 *     s receiver number  (about to signal)      Q receiver number time  (sent)      G sender number  (handled)
 *     M count  (saved in the mapped file)       Z time  (it stays a while longer, for signals)
 */
#include "client.h"
#include <signal.h>
#include <spawn.h>
#include <sys/wait.h>

enum { MOST = 1024, COUNTERS = 4, NOTES = 1 << 16, NOTE_WORDS = 40, SELDOM = 8, STAY_S = 1, HALF = 32, SENDER = 22 };

static struct stage {
    pthread_barrier_t everyone;
    pthread_mutex_t printing, mapping, pairing;
    pthread_t threads[MOST];
    uint64_t counters[COUNTERS], latest, turn, pair[2];
    volatile uint32_t handled[MOST];
    uint64_t (*notes)[NOTES][NOTE_WORDS], *mapped;
    int descriptor;
    FILE *stream;
} stage;

static _Thread_local struct worker me;
static _Thread_local struct { uint64_t notes, lines, signals, stores, moves; volatile uint32_t handled; } done;

static const char *path_of(const char *name) {
    static _Thread_local char path[PAGE];
    return snprintf(path, sizeof path, "%s/%s", setting("folder", "."), name), path;
}

static uint64_t add_one(uint64_t *counter) {
    uint64_t seen = 0;
    if (draw(&me, 4)) return __atomic_fetch_add(counter, 1, __ATOMIC_RELAXED);
    while (!__atomic_compare_exchange_n(counter, &seen, seen + 1, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST)) continue;
    return seen;
}

/* Some tickets are drawn in the middle of a section, which must stay whole. */
static void take_ticket(int may_lock) {
    int counter = draw(&me, COUNTERS), locked = !draw(&me, 4) && may_lock;
    if (locked) acquire(&me, &stage.pairing), record(&me, "j %lu\n", (unsigned long)++stage.pair[0]);
    record(&me, "t %d\n", counter);
    record(&me, "T %d %lu\n", counter, add_one(&stage.counters[counter]));
    if (!locked) return;
    REQUIRE(&me, stage.pair[0] == ++stage.pair[1], "3 half of a section with an atomic in it was kept");
    release(&me, &stage.pairing);
    record(&me, "J\n");
}

static void draw_ticket(void) { take_ticket(1); }

static void draw_unlocked_ticket(void) { take_ticket(0); }

/* The note is written unlocked, and only the exchange publishes it. */
static void exchange_note(void) {
    if (done.notes + 1 == NOTES) return;
    uint64_t number = ++done.notes, own = (uint64_t)me.index << HALF | number;
    for (int at = 0; at < NOTE_WORDS; at++) stage.notes[me.index][number][at] = mix(own, at);
    record(&me, "e %lu\n", number);
    uint64_t got = __atomic_exchange_n(&stage.latest, own, __ATOMIC_SEQ_CST);
    record(&me, "Y %lu %u\n", got >> HALF, (uint32_t)got);
    for (int at = 0; got && at < NOTE_WORDS; at++)
        REQUIRE(&me, stage.notes[got >> HALF][(uint32_t)got][at] == mix(got, at), "atomics note %#lx is old", got);
}

static void write_line(void) {
    char *line;
    int length = asprintf(&line, "%d %lu\n", me.index, ++done.lines);
    record(&me, "w %lu\n", done.lines);
    REQUIRE(&me, write(stage.descriptor, line, length) == length, "files a write gave error %d", errno);
    record(&me, "D %lu\n", done.lines);
    free(line);
}

static void print_turn(void) {
    acquire(&me, &stage.printing);
    uint64_t turn = ++stage.turn;
    fprintf(stage.stream, "%d ", me.index), fprintf(stage.stream, "%lu\n", turn);
    release(&me, &stage.printing);
    record(&me, "P %lu\n", turn);
}

static void handle(int number, siginfo_t *about, void *context) {
    uint64_t value = about->si_value.sival_int, numbers[] = {value >> SENDER, value % (1 << SENDER)};
    (void)number, (void)context;
    stage.handled[me.index]++, done.handled++;
    record_numbers(&me, 'G', numbers, 2);
}

static void send_signal(void) {
    int receiver = draw(&me, workers);
    union sigval value = {.sival_int = me.index << SENDER | ++done.signals};
    record(&me, "s %d %lu\n", receiver, done.signals);
    if (!pthread_sigqueue(stage.threads[receiver], SIGRTMIN, value))
        record(&me, "Q %d %lu %ld\n", receiver, done.signals, microseconds(CLOCK_REALTIME));
}

static void store_in_the_file(void) {
    acquire(&me, &stage.mapping);
    REQUIRE(&me, stage.mapped[me.index] == done.stores, "mappings %lu became %lu", done.stores, stage.mapped[me.index]);
    stage.mapped[me.index] = ++done.stores;
    release(&me, &stage.mapping);
    record(&me, "M %lu\n", done.stores);
    if (!draw(&me, SELDOM)) REQUIRE(&me, !msync(stage.mapped, MOST * 8, MS_SYNC), "mappings msync gave %d", errno);
}

/* The command lies in the heap, and the child's status must come from it. */
static void start_child(void) {
    int wanted = draw(&me, 100), status = -1;
    char *arguments[] = {"sh", "-c", NULL, NULL};
    pid_t child;
    if (draw(&me, SELDOM) || asprintf(&arguments[2], "exit %d", wanted) < 0) return;
    REQUIRE(&me, !posix_spawnp(&child, "sh", NULL, NULL, arguments, environ), "children one did not start");
    REQUIRE(&me, waitpid(child, &status, 0) == child, "children waitpid gave error %d", errno);
    REQUIRE(&me, status == wanted << 8, "children status %#x is not exit %d", status, wanted);
    record(&me, "K children 1\n");
    free(arguments[2]);
}

/* A thread's one file moves to a new folder and is overwritten. Any step fails if an earlier one is left over or undone. */
static void move_file(void) {
    char folders[2][LINE], files[2][2 * LINE];
    uint64_t seen = 0, moves = done.moves++;
    for (int at = 0; at < 2; at++) {
        snprintf(folders[at], LINE, "%s/room-%d-%lu", setting("folder", "."), me.index, moves + at);
        snprintf(files[at], 2 * LINE, "%.*s/file", LINE, folders[at]);
    }
    REQUIRE(&me, !mkdir(folders[1], 0700), "files %s: error %d", folders[1], errno);
    REQUIRE(&me, !moves || (!rename(files[0], files[1]) && !rmdir(folders[0])), "files move %lu: error %d", moves, errno);
    int file = open(files[1], moves ? O_RDWR : O_RDWR | O_CREAT | O_EXCL, 0600);
    REQUIRE(&me, pread(file, &seen, 8, 0) == 8 * !!moves && seen == moves, "files %lu is not %lu", seen, moves);
    if (moves % 3 == 2) close(file), unlink(files[1]), file = open(files[1], O_RDWR | O_CREAT | O_EXCL, 0600);
    REQUIRE(&me, pwrite(file, &done.moves, 8, 0) == 8 && !close(file), "files move %lu: error %d", moves, errno);
    record(&me, "K moves 1\n");
}

static void mask_signal(int how) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGRTMIN), pthread_sigmask(how, &set, NULL);
}

static void *work(void *index) {
    static void (*const chores[])(void) = {
        ['t'] = draw_ticket, ['e'] = exchange_note,     ['w'] = write_line,  ['p'] = print_turn,
        ['s'] = send_signal, ['m'] = store_in_the_file, ['c'] = start_child, ['r'] = move_file,
        ['u'] = draw_unlocked_ticket,
    };
    const char *letters = setting("only", "tewpsmc");
    me = enrol((intptr_t)index);
    meet(&me, &stage.everyone, 0);
    mask_signal(SIG_UNBLOCK);
    for (long left = atol(setting("least", "0")); !tick(&me) || left > 0; left--)
        chores[(int)letters[draw(&me, strlen(letters))]]();
    record(&me, "Z %ld\n", microseconds(CLOCK_REALTIME));
    for (struct timespec left = {STAY_S, 0}; nanosleep(&left, &left);) continue;
    mask_signal(SIG_BLOCK);
    uint32_t kept = stage.handled[me.index];
    REQUIRE(&me, kept == done.handled, "signals %u of a handler's %u writes are kept", kept, done.handled);
    record(&me, "E\n");
    return NULL;
}

static void set_stage(void) {
    int file = open(path_of("mapped"), O_RDWR | O_CREAT | O_TRUNC, 0644);
    REQUIRE(&me, !ftruncate(file, MOST * 8), "progress there is no file to map");
    stage.mapped = mmap(NULL, MOST * 8, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    stage.descriptor = open(path_of("written"), O_WRONLY | O_CREAT | O_TRUNC, 0644);
    stage.stream = fopen(path_of("printed"), "w");
    stage.notes = shared("notes", workers * sizeof *stage.notes, 0);
    pthread_barrier_init(&stage.everyone, NULL, workers + 1);
    sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = handle, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL);
    mask_signal(SIG_BLOCK);
}

int main(int count, char **arguments) {
    (void)count, configure(arguments);
    if (workers > MOST / 2) return fputs("too many threads\n", stderr), 2;
    me = enrol(workers);
    set_stage();
    for (int i = 0; i < workers; i++) stage.threads[i] = start(&me, work, i);
    meet(&me, &stage.everyone, 0);
    while (!tick(&me)) usleep(US_PER_S / 10);
    for (int i = 0; i < workers; i++) pthread_join(stage.threads[i], NULL);
    for (int at = 0; at < COUNTERS; at++) record(&me, "N %d %lu\n", at, add_one(&stage.counters[at]));
    uint64_t got = __atomic_exchange_n(&stage.latest, 0, __ATOMIC_SEQ_CST);
    record(&me, "Y %lu %u\nK audits 1\nE\n", got >> HALF, (uint32_t)got);
}
