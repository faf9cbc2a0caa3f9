/* What the workers of rumours.c write, what they know of each other's writes, and how they check it.
 *
 * A diary's entries are saved under a lock that nobody else takes, and some have a note, written unlocked. A pulse is
 * written unlocked at each step, and a bulletin too seldom for its page to stay with a node. A baton is rewritten by
 * whoever was last handed it, under any lock or none, often with values that it has held before.
 *
 * An anchor is a saved word, which keeps its page from being lost with a node.
 */
enum { MOST = 256, LONGEST = 1 << 21, SELDOM = 7, BATON_WORDS = 99, GLANCES = 6, LOOK_BACK = 2 };

/* How much of one worker's writing another knows. It may read all but what it has only `heard` of. */
struct known { uint32_t heard, shown, noted, steps; };
struct letter { uint32_t baton, version, stopping; struct known of[MOST]; };
struct entry { uint64_t saved, note; };
struct baton { uint64_t anchor, words[BATON_WORDS]; };

struct teller {
    struct worker worker;
    struct known of[MOST];
    uint32_t versions[MOST]; /* of the batons that it holds, or 0 */
    uint8_t fresh[MOST];     /* a publication has come since that baton was written */
    long letters, checks;
    int mute; /* a thread died while writing its diary */
};

static struct entry *diaries;
static struct baton *batons;
static uint64_t *pulses, *bulletins;
static int interleaved, mortal, shy;
static const char *boast; /* what is told of and not written, to show that this is noticed */

static struct entry *entry_of(int index, long at) {
    return diaries + (interleaved ? at * workers + index : index * (long)LONGEST + at);
}

static uint64_t *pulse_of(int index, long step) { return pulses + index * (long)LONGEST + step; }
static uint64_t *bulletin_of(int index, long step) { return bulletins + index * (long)LONGEST + step / SELDOM; }
static uint64_t word_of(int index, long at) { return mix(index + 1, at) | 1; }
static int has_note(int index, long at) { return mix(index + 1, at / 64) % 2; }
static size_t letter_bytes(void) { return offsetof(struct letter, of) + workers * sizeof(struct known); }

static void raise_to(uint32_t *count, uint32_t other) {
    if (*count < other) *count = other;
}

static void write_entry(struct teller *me, pthread_mutex_t *lock) {
    int index = me->worker.index;
    struct known *own = &me->of[index];
    long at = own->heard + 1;
    if (at == LONGEST || me->mute) return;
    acquire(&me->worker, lock);
    if (strcmp(boast, "entries")) entry_of(index, at)->saved = word_of(index, at);
    release(&me->worker, lock);
    if (has_note(index, at) && strcmp(boast, "notes")) entry_of(index, at)->note = word_of(index, at);
    own->heard = own->shown = own->noted = at;
}

static void write_step(struct teller *me, long step) {
    int index = me->worker.index;
    if (step >= LONGEST) return;
    if (strcmp(boast, "pulses")) *pulse_of(index, step) = word_of(index, step);
    if (step % SELDOM == 0 && strcmp(boast, "bulletins")) *bulletin_of(index, step) = word_of(index, step / SELDOM);
    me->of[index].steps = step;
}

#define EXPECT_WORD(me, word, wanted, what, at, other) \
    REQUIRE(&(me)->worker, (word) == (wanted), what " %ld of worker %d is %#lx; it knows %u %u %u %u", at, other, \
            word, (me)->of[other].heard, (me)->of[other].shown, (me)->of[other].noted, (me)->of[other].steps)

static void read_entry(struct teller *me, int other, long at) {
    if (at < 1) return;
    EXPECT_WORD(me, entry_of(other, at)->saved, word_of(other, at), "teams entry", at, other);
    if (at <= me->of[other].noted && has_note(other, at))
        EXPECT_WORD(me, entry_of(other, at)->note, word_of(other, at), "publication note", at, other);
    me->checks++;
}

static void read_bulletin(struct teller *me, int other, long step) {
    if (step >= SELDOM)
        EXPECT_WORD(me, *bulletin_of(other, step), word_of(other, step / SELDOM), "safety bulletin", step, other);
}

static void read_pulse(struct teller *me, int other, long step) {
    if (step) EXPECT_WORD(me, *pulse_of(other, step), word_of(other, step), "publication pulse", step, other);
}

/* Reading may fetch what a node has put off sending. So it is rare, and lets long chains form first. */
static void glance(struct teller *me) {
    for (int left = draw(&me->worker, shy) ? 0 : 1 + draw(&me->worker, GLANCES); left; left--) {
        int other = draw(&me->worker, workers);
        struct known known = me->of[other];
        for (long back = 0; back < LOOK_BACK; back++) read_entry(me, other, known.shown - back);
        read_entry(me, other, known.noted);
        if (!draw(&me->worker, 4)) read_entry(me, other, draw(&me->worker, known.shown + 1));
        if (!draw(&me->worker, 4)) read_bulletin(me, other, known.steps);
        if (!draw(&me->worker, 4) && !mortal) read_pulse(me, other, known.steps);
    }
}

static void read_whole(struct teller *me, int other) {
    for (long at = me->of[other].shown; at; at--) read_entry(me, other, at);
    for (long step = me->of[other].steps; step > 0; step -= SELDOM) read_bulletin(me, other, step);
}

static uint64_t baton_word(int baton, uint32_t version, int at) {
    uint32_t age = version - 1, editions[] = {age, age % 2, age / 5, age / 3 % 2};
    return editions[at % 4] * word_of(baton, at);
}

static void read_baton(struct teller *me, int baton) {
    for (int at = 0; at < BATON_WORDS; at++)
        REQUIRE(&me->worker, batons[baton].words[at] == baton_word(baton, me->versions[baton], at),
                "changing-lock word %d of baton %d is not of version %u", at, baton, me->versions[baton]);
}

/* Returns -1 if it holds none. */
static int some_baton(struct teller *me) {
    for (int turn = 0, first = draw(&me->worker, workers); turn < workers; turn++)
        if (me->versions[(first + turn) % workers]) return (first + turn) % workers;
    return -1;
}

static void rewrite_baton(struct teller *me, pthread_mutex_t *lock) {
    int baton = some_baton(me), writes = strcmp(boast, "batons");
    if (baton < 0 || !me->fresh[baton]) return;
    if (lock) acquire(&me->worker, lock);
    if (draw(&me->worker, 2)) read_baton(me, baton);
    me->versions[baton]++, me->fresh[baton] = 0;
    for (int at = 0; at < BATON_WORDS && writes; at++)
        batons[baton].words[at] = baton_word(baton, me->versions[baton], at);
    if (lock) release(&me->worker, lock);
}

static void write_letter(struct teller *me, struct letter *letter, int with_baton) {
    int baton = with_baton ? some_baton(me) : -1;
    letter->baton = baton, letter->version = baton < 0 ? 0 : me->versions[baton];
    if (baton >= 0) me->versions[baton] = 0;
    memcpy(letter->of, me->of, workers * sizeof *me->of);
}

static void hear(struct teller *me, const struct letter *letter) {
    for (int at = 0; at < workers; at++) raise_to(&me->of[at].heard, letter->of[at].heard);
}

/* For a letter that came by a publication. */
static void read_letter(struct teller *me, const struct letter *letter, int with_baton) {
    hear(me, letter);
    for (int at = 0; at < workers; at++) {
        raise_to(&me->of[at].shown, letter->of[at].shown);
        raise_to(&me->of[at].noted, letter->of[at].noted);
        raise_to(&me->of[at].steps, letter->of[at].steps);
    }
    me->letters++;
    if (!with_baton || !letter->version) return;
    me->versions[letter->baton] = letter->version, me->fresh[letter->baton] = 1;
    if (!draw(&me->worker, shy)) read_baton(me, letter->baton);
}

/* A barrier shows all the saved writes that its team has heard of. */
static void be_shown(struct teller *me) {
    for (int at = 0; at < workers; at++) me->of[at].shown = me->of[at].heard;
    memset(me->fresh, 1, sizeof me->fresh);
}
