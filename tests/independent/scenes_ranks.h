/* The header's functions, and scenes in which whole machines fail. Role r runs on node r. */

SCENE(regions) {
    EXPECT(lockclock_ranks(), ROLES), EXPECT(lockclock_alive(role), 1);
    EXPECT(lockclock_alive(-1) + lockclock_alive(ROLES), 0);
    uint8_t *own = lockclock_region((const char *[]){"x", "y", "z"}[role], 1 + role);
    uint8_t *common = lockclock_region("common", 5000), *scratch = lockclock_scratch("common", 7);
    EXPECT((uintptr_t)common % PAGE, 0), EXPECT(common != scratch && scratch && own, 1);
    expect_bulk(common, 5000, 0);
    s->word[role] = (uintptr_t)common, s->word[ROLES + role] = (uintptr_t)own;
    meet();
    EXPECT(s->word[(role + 1) % ROLES], common), EXPECT(lockclock_region("y", 2), s->word[ROLES + 1]);
    struct { const char *name; size_t bytes; int error; } bad[] = {
        {NULL, 1, EINVAL}, {"\xff", 1, EINVAL}, {"empty", 0, EINVAL}, {"common", 5001, EINVAL},
        {"huge", 65UL << 30, ENOMEM}, {"huger", SIZE_MAX, ENOMEM}, {"hugest", SIZE_MAX - PAGE, ENOMEM}};
    for (size_t i = 0; i < sizeof bad / sizeof *bad; i++)
        EXPECT(lockclock_region(bad[i].name, bad[i].bytes), NULL), EXPECT(errno, bad[i].error);
    char long_name[3000] = {0};
    memset(long_name, 'n', sizeof long_name - 1);
    errno = 0;
    EXPECT(lockclock_region(long_name, 1) || errno, 1);
    uint8_t *vast = lockclock_region("vast", 60UL << 30);
    UNDER(A, vast[(60UL << 30) - 1]++);
    meet();
    EXPECT(vast[(60UL << 30) - 1], ROLES);
}

SCENE(mutex_kinds) {
    pthread_mutexattr_t recursive;
    pthread_mutexattr_init(&recursive), pthread_mutexattr_settype(&recursive, PTHREAD_MUTEX_RECURSIVE);
    if (role == 0) pthread_mutex_init(&s->locks[B], &recursive), lock(A);
    meet();
    struct timespec past = in_ms(0);
    if (role == 0) EXPECT(pthread_mutex_lock(&s->locks[A]), EDEADLK);
    if (role) EXPECT(pthread_mutex_unlock(&s->locks[A]), EPERM), EXPECT(pthread_mutex_trylock(&s->locks[A]), EBUSY);
    if (role) EXPECT(pthread_mutex_timedlock(&s->locks[A], &past), ETIMEDOUT);
    EXPECT(pthread_mutex_timedlock(&s->locks[4 + role], &past), 0), unlock(4 + role);
    UNDER(B, UNDER(B, s->word[0]++); s->word[0]++);
    meet();
    if (role == 0) unlock(A);
    UNDER(A, EXPECT(s->word[0], 2 * ROLES));
}

SCENE(death_is_told_once) {
    if (role == 1) UNDER(A, s->word[1] = 1);
    if (role == 1) hear("ready0"), hear("ready2"), exit(9);
    s->word[role] = 1;
    tell(role ? "ready2" : "ready0");
    EXPECT(lockclock_barrier(), EOWNERDEAD);
    EXPECT(s->word[0] + s->word[1] + s->word[2], 3), EXPECT(lockclock_alive(1), 0);
    EXPECT(lockclock_barrier(), 0);
}

SCENE(rank_finishes) {
    if (role == 1) s->word[0] = 1, lock(A), s->word[1] = 1, exit(0);
    EXPECT(lockclock_barrier(), 0);
    EXPECT(s->word[0], 1);
    UNDER(A, EXPECT(s->word[1], 0));
}

/* Enough pages and locks that every machine keeps some, half published and half saved. */
static void spread(int role) {
    if (role == 1) memset(s->bulk, 7, BULK / 2);
    for (int which = 0; role == 1 && which < LOCKS; which++)
        UNDER(which, memset(s->bulk + BULK / 2 + which * (BULK / 2 / LOCKS), 7, BULK / 2 / LOCKS));
    meet();
    meet();
}

static void gather(void) {
    for (int which = 0; which < LOCKS; which++) UNDER(which, (void)0);
    expect_bulk(s->bulk, BULK, 7);
}

SCENE(writers_machine_dies) {
    spread(role);
    if (role == 0) tell("kill-1"), hear("did-kill-1"), await_death(1), gather();
    if (role == 1) hear("never");
}

SCENE(first_machine_dies_too) {
    spread(role);
    if (role == 2) tell("kill-0"), hear("did-kill-0"), gather(), tell("done");
    if (role == 0) hear("never");
}

/* On five machines: the right bytes with three copies, and with two either those or a stop. */
SCENE(two_machines_die) {
    spread(role);
    if (role == 0) tell("kill-1-2"), hear("did-kill-1-2"), gather();
    else hear("never");
}

SCENE(paused_holder_is_fenced) {
    if (role == 1) {
        lock(A), s->word[0] = 1, tell("pause-1"), hear("did-wake-1");
        unlock(A);
        EXPECT(heard("granted again"), 0);
    }
    if (role) return;
    hear("did-pause-1");
    UNDER(A, EXPECT(s->word[0], 0), s->word[1] = 1);
    tell("granted again"), tell("wake-1"), hear("did-wake-1"), sleep(1);
    lockclock_barrier();
    UNDER(A, EXPECT(s->word[0], 0), EXPECT(s->word[1], 1));
}

/* Role 2 outlives its machine's pause, since only nodes are paused, and ends it. */
SCENE(unlock_waits_for_a_second_copy) {
    if (role == 0) {
        UNDER(A, s->word[0] = 1);
        /* To tell saves the section so far, so the unlock is left a store of its own. */
        UNDER(A, s->word[0] = 3, tell("pause-1-2"), hear("did-pause-1-2"), s->word[0] = 2);
        EXPECT(heard("wake-1-2"), 1);
    }
    if (role == 2) hear("did-pause-1-2"), sleep(1), tell("wake-1-2");
    meet();
    EXPECT(s->word[0], 2);
}

/* Role 0 used the lock last but one, and is then alone: it must not serve its own old copy. */
SCENE(alone_is_not_stale) {
    if (role == 0) UNDER(A, s->word[0] = 1);
    if (role == 1) poll_under(A, &s->word[0], 1);
    if (role == 1) UNDER(A, s->word[0] = 2);
    if (role == 1) tell("pause-1-2"), hear("did-pause-1-2"), sleep(2), tell("wake-1-2");
    hear("did-pause-1-2");
    UNDER(A, EXPECT(s->word[0], 2));
}

static long most_resident_bytes(void) {
    char line[256];
    long kilobytes = 0;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status)) sscanf(line, "VmHWM: %ld", &kilobytes);
    return fclose(status), kilobytes * 1024;
}

/* With a cache of 8 MB, no worker keeps half of what all have written and read. */
SCENE(roamer_stays_within_the_cache) {
    enum { PIECE = 1 << 18, PIECES = 384 };
    uint8_t *far = lockclock_region("far", (size_t)PIECES * PIECE);
    for (size_t at = role; at < PIECES; at += ROLES) UNDER(at % LOCKS, memset(far + at * PIECE, at | 1, PIECE));
    meet();
    for (size_t at = 0; at < PIECES; at++) expect_bulk(far + at * PIECE, PIECE, at | 1);
    EXPECT(most_resident_bytes() < PIECES / 2 * PIECE, 1);
    meet();
}

/* With three copies, the pair's last step outlives both its machines at once. */
SCENE(steps_outlive_two_machines) {
    int step = step_on(role, 0, VISITS);
    if (role) tell(numbered("passed", role)), hear("never");
    hear("passed1"), hear("passed2"), tell("kill-1-2"), hear("did-kill-1-2"), await_death(1), await_death(2);
    expect_bulk(slab_of(1, step), SLAB, step), expect_bulk(slab_of(2, step), SLAB, step);
}

/* Either the newest bytes, or the job stops. */
SCENE(owned_page_dies_with_its_machine) {
    if (role == 1 && lockclock_mark_scratch) lockclock_mark_scratch(s->bulk + 8 * PAGE, PAGE);
    for (int turn = 1; turn <= 300; turn++) {
        if (role == 1) memset(s->bulk + 8 * PAGE, turn, PAGE);
        meet();
    }
    if (role == 1) hear("passed0"), hear("passed2"), tell("kill-1"), hear("never");
    tell(role ? "passed2" : "passed0");
    if (role == 0) await_death(1), expect_bulk(s->bulk + 8 * PAGE, PAGE, (uint8_t)300);
}
