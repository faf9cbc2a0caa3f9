/* The script of chains.c, and the memory model that says what each of its reads must give.
 *
 * Every member of a circle draws the same script, and follows what all the others know. A script is a few random walks
 * from worker to worker. It has no race: a cell is read only by one to whom its last write is promised, and is written
 * only after every earlier read of it, in POSIX's sense.
 */
enum { MOST_MEMBERS = 32, LOCKS = 8, GUARDS = LOCKS + 3, CELLS = 6 * GUARDS, NONE = -1 };
enum { MOST_WALKS = 8, MOST_TEAMS = 3 * MOST_MEMBERS };
enum channel { SEMAPHORE, CONDITION, ATOMIC, CHANNELS };

/* Of each cell, the last version that is sure to be visible, and the last that was saved or published before. */
struct view { uint32_t shown[CELLS], heard[CELLS], published[CELLS], clock[MOST_MEMBERS]; };

/* A section under up to two locks, or under none. `primed` is a cell whose page is only touched. */
struct deed {
    int locks[2], read, written, primed;
    uint32_t turns[2], read_version, written_version;
};

struct script {
    uint64_t random;
    struct view members[MOST_MEMBERS], locks[LOCKS];
    uint32_t versions[CELLS], read_at[CELLS][MOST_MEMBERS], seen[CELLS][MOST_MEMBERS], turns[LOCKS];
    uint32_t sent[CHANNELS][MOST_MEMBERS][MOST_MEMBERS];
    struct walk { int member, lock; } walks[MOST_WALKS];
};

static int members, plain_locks, shy;
static const char *trust; /* what the model takes for granted against the documents, to show that this is noticed */

static int roll(struct script *script, int below) { return mix(1, script->random++) % below; }
static int guard_of(int cell) { return cell % GUARDS < LOCKS ? cell % GUARDS : NONE; }

static void raise_all(uint32_t *counts, const uint32_t *others, int count) {
    while (count--)
        if (counts[count] < others[count]) counts[count] = others[count];
}

static void publish(struct view *view) { raise_all(view->published, view->shown, CELLS); }

/* What has been published is visible to all who come after, by whatever way. */
static void pass_on(struct view *to, const struct view *from) {
    raise_all(to->heard, from->heard, CELLS), raise_all(to->clock, from->clock, members);
    raise_all(to->published, from->published, CELLS), raise_all(to->shown, from->published, CELLS);
}

static void plan_meeting(struct script *script, uint32_t team) {
    struct view all = {0};
    for (int at = 0; at < members; at++)
        if (team >> at & 1) publish(&script->members[at]), pass_on(&all, &script->members[at]);
    raise_all(all.shown, all.heard, CELLS), publish(&all);
    for (int at = 0; at < members; at++)
        if (team >> at & 1) script->members[at] = all;
}

static int is_shown(struct script *script, int member, int cell) {
    const struct view *view = &script->members[member];
    return (strcmp(trust, "hearsay") ? view->shown : view->heard)[cell] == script->versions[cell];
}

static int may_write(struct script *script, int member, int cell) {
    for (int at = 0; at < members; at++)
        if (script->read_at[cell][at] > script->members[member].clock[at]) return 0;
    return script->members[member].shown[cell] == script->versions[cell];
}

/* Of a cell that has changed since this member last looked. */
static void plan_read(struct script *script, int member, struct deed *deed) {
    for (int turn = 0, first = roll(script, CELLS); turn < CELLS; turn++) {
        int cell = (first + turn) % CELLS;
        if (!is_shown(script, member, cell) || script->seen[cell][member] == script->versions[cell]) continue;
        deed->read = cell, deed->read_version = script->seen[cell][member] = script->versions[cell];
        script->read_at[cell][member] = ++script->members[member].clock[member];
        return;
    }
}

static void plan_write(struct script *script, int member, struct deed *deed) {
    int lock = deed->locks[0], guard = lock == NONE ? LOCKS + roll(script, GUARDS - LOCKS) : lock;
    int cell = guard + GUARDS * roll(script, CELLS / GUARDS);
    if (!may_write(script, member, cell)) return;
    uint32_t version = deed->written_version = script->seen[cell][member] = ++script->versions[cell];
    deed->written = cell, script->members[member].shown[cell] = version;
    for (int at = 0; at < 2 && deed->locks[at] != NONE; at++)
        script->members[member].heard[cell] = script->locks[deed->locks[at]].shown[cell] = version;
}

/* What was written under the publishing mutex itself is sure to go only with that mutex. */
static void publish_beside(struct view *view, const struct view *lock) {
    for (int cell = 0; cell < CELLS; cell++)
        if (view->shown[cell] > lock->shown[cell]) view->published[cell] = view->shown[cell];
}

/* An inner mutex is not relied upon to publish. */
static struct deed plan_deed(struct script *script, int member, int outer, int inner, int reads) {
    struct deed deed = {{outer, inner}, NONE, NONE, NONE, {0, 0}, 0, 0};
    struct view *view = &script->members[member];
    for (int at = 0; at < 2 && deed.locks[at] != NONE; at++) {
        pass_on(view, &script->locks[deed.locks[at]]), raise_all(view->shown, script->locks[deed.locks[at]].shown, CELLS);
        deed.turns[at] = script->turns[deed.locks[at]]++;
    }
    if (reads) plan_read(script, member, &deed);
    if (!roll(script, shy)) deed.primed = roll(script, CELLS);
    if (roll(script, 4) < (outer == NONE ? 1 : 3)) plan_write(script, member, &deed);
    if (inner != NONE) pass_on(&script->locks[inner], view);
    if (outer >= plain_locks) publish_beside(view, &script->locks[outer]);
    if (outer != NONE) pass_on(&script->locks[outer], view);
    return deed;
}
