/* What is kept and what is discarded when role 1 dies. */

SCENE(holder_dies_beside_a_neighbour) {
    uint8_t *bytes = (uint8_t *)s->word;
    if (role == 1) UNDER(A, bytes[0] = 1);
    if (role == 1) lock(A), bytes[0] = 2, memset(s->bulk, 2, BULK), tell("held"), hear("saved"), die();
    hear("held");
    UNDER(B, bytes[1]++);
    tell("saved");
    UNDER(A, EXPECT(bytes[0], 1), expect_bulk(s->bulk, BULK, 0));
    poll_under(B, &s->word[0], 0x0201);
}

/* Word 0 is written under A alone, 1 under all three, 2 under both in turn, and 3 after the save. */
static void die_in_nest(int role, int unlocked) {
    if (role == 1) {
        UNDER(A, s->word[2] = 0xff);
        lock(A);
        s->word[0] = 1, s->word[2]++;
        lock(B), lock(C);
        s->word[1] = 1, s->word[2]++;
        unlock(unlocked);
        s->word[1] = 2, s->word[3] = 1;
        tell("nested"), die();
    }
    hear("nested");
    UNDER(role ? B : C, EXPECT(s->word[1], 1));
    UNDER(A, EXPECT(s->word[0], unlocked == A), EXPECT(s->word[1], 1), EXPECT(s->word[2], 0x0101));
    pthread_barrier_wait(&s->pair);
    EXPECT(s->word[0], unlocked == A), EXPECT(s->word[1], 1), EXPECT(s->word[2], 0x0101), EXPECT(s->word[3], 0);
}

SCENE(dies_after_outer_unlock) { die_in_nest(role, A); }
SCENE(dies_after_middle_unlock) { die_in_nest(role, B); }
SCENE(dies_after_inner_unlock) { die_in_nest(role, C); }

/* An inner unlock saves only what it stored: not the outer section's byte in that word, nor its old view of a neighbour's. */
SCENE(inner_unlock_spares_its_words_other_bytes) {
    uint8_t *bytes = (uint8_t *)s->word;
    if (role == 1) {
        lock(A), bytes[0] = 1, bytes[8] = 1, tell("held"), hear("saved");
        UNDER(B, bytes[1] = 1);
        die();
    }
    hear("held");
    if (role == 2) UNDER(C, bytes[2] = 9);
    if (role == 2) tell("saved");
    UNDER(A, EXPECT(bytes[0], 0), EXPECT(bytes[1], 1), EXPECT(bytes[8], 0));
    UNDER(C, EXPECT(bytes[2], 9));
}

/* With release: unlocking B publishes, but not what is written under A, which is still held. */
SCENE(publication_leaves_out_held_writes) {
    if (role == 1) {
        s->word[0] = 1;
        lock(A), s->word[1] = 1;
        UNDER(B, s->word[2] = 1);
        die();
    }
    poll_under(B, &s->word[2], 1);
    EXPECT(s->word[0], 1);
    UNDER(A, EXPECT(s->word[1], 0));
}

SCENE(barrier_saves_no_part_of_a_section) {
    if (role == 1) s->word[2] = 1, lock(A), s->word[0] = 1;
    meet();
    EXPECT(s->word[2], 1);
    meet();
    if (role == 1) s->word[0] = 2, s->word[1] = 1, hear("passed0"), hear("passed2"), die();
    tell(role ? "passed2" : "passed0");
    EXPECT(s->word[0], 0);
    UNDER(A, EXPECT(s->word[0], 0), EXPECT(s->word[1], 0));
}

/* Role 1 leaves its process id under D, so that role 0 can kill it wherever it is. A thread's getpid gives main's. */
static void offer_life(void) { UNDER(D, s->word[WORDS - 1] = syscall(SYS_getpid)); }

static void take_life(void) {
    pid_t victim = 0;
    while (!victim) UNDER(D, victim = s->word[WORDS - 1]);
    EXPECT(kill(victim, SIGKILL), 0);
    await_death(1);
}

/* Nearly all its time goes in unlocks of large sections, so that is where death finds it. */
SCENE(dies_inside_unlock) {
    if (role == 1) offer_life();
    for (int turn = 1; role == 1; turn++) {
        lock(A), lock(B);
        memset(s->bulk, turn, BULK);
        unlock(turn % 2), unlock(!(turn % 2));
    }
    if (role == 2) return;
    usleep(400000), take_life();
    lock(B);
    uint8_t kept = s->bulk[0];
    expect_bulk(s->bulk, BULK, kept);
    unlock(B);
    usleep(100000);
    UNDER(A, expect_bulk(s->bulk, BULK, kept));
}

/* The wait saved its section, and its place in the queue swallows no signal. */
SCENE(waiter_dies) {
    if (role == 1) {
        offer_life(), lock(A), s->word[0] = 1;
        for (;;) wait_under(A);
    }
    poll_under(A, &s->word[0], 1);
    if (role == 2) UNDER(A, s->word[1] = 1; while (!s->word[2]) wait_under(A));
    if (role == 2) return tell("woken");
    poll_under(A, &s->word[1], 1);
    take_life();
    UNDER(A, s->word[2] = 1, pthread_cond_signal(&s->changed));
    hear("woken");
}

static void expect_broken(int role, pthread_barrier_t *barrier) {
    if (role == 1) hear("ready0"), hear("ready2"), usleep(200000), die();
    s->word[role] = 1;
    tell(role ? "ready2" : "ready0");
    EXPECT(pthread_barrier_wait(barrier), EOWNERDEAD);
}

SCENE(used_barrier_breaks) {
    expect_broken(role, &s->all);
    EXPECT(s->word[role], 1);
}

SCENE(unfillable_barrier_breaks) {
    pthread_barrier_t *unused = (pthread_barrier_t *)s->bulk;
    if (role == 0) pthread_barrier_init(unused, NULL, ROLES);
    meet();
    expect_broken(role, unused);
}

SCENE(broken_barrier_publishes) {
    if (role == 1) hear("ready"), die();
    if (role == 2) s->word[2] = 1, tell("ready"), EXPECT(pthread_barrier_wait(&s->all), EOWNERDEAD), tell("through");
    if (role == 2) return hear("seen");
    hear("through");
    EXPECT(pthread_barrier_wait(&s->all), EOWNERDEAD);
    EXPECT(s->word[2], 1);
    tell("seen");
}

SCENE(other_barriers_stand) {
    if (role == 1) hear("ready0"), hear("ready2"), die();
    tell(role ? "ready2" : "ready0");
    if (role == 0) await_death(1);
    for (int turn = 0; turn < 3; turn++) EXPECT(pthread_barrier_wait(&s->pair) > 0, 0);
}

/* The page stays with its node. */
SCENE(owned_page_outlives_its_writer) {
    if (role == 1 && lockclock_mark_scratch) lockclock_mark_scratch(s->bulk + 8 * PAGE, PAGE);
    for (int turn = 1; turn <= 300; turn++) {
        if (role == 1) memset(s->bulk + 8 * PAGE, turn, PAGE);
        meet();
    }
    if (role == 1) hear("passed0"), hear("passed2"), die();
    tell(role ? "passed2" : "passed0");
    if (role == 0) await_death(1), expect_bulk(s->bulk + 8 * PAGE, PAGE, (uint8_t)300);
}

SCENE(a_death_stops_the_job) {
    if (role == 1) die();
    hear("never");
}

SCENE(deadlock) {
    lock(role);
    meet();
    lock((role + 1) % ROLES);
}

/* Role 0 has nothing to do with the barrier, and as main it sits in pthread_join. */
SCENE(barrier_breaks_beside_an_outsider) {
    if (role) pthread_barrier_wait(&s->pair);
    if (role == 1) hear("passed"), die();
    if (role == 2) tell("passed"), EXPECT(pthread_barrier_wait(&s->pair), EOWNERDEAD);
}

/* Role 0 has used the barrier too, but goes on to end, or as main to join. */
SCENE(barrier_breaks_when_a_user_leaves) {
    if (role == 1) hear("passed0"), hear("passed2"), die();
    tell(role ? "passed2" : "passed0");
    if (role == 2) EXPECT(pthread_barrier_wait(&s->all), EOWNERDEAD);
}

/* Nobody has used the barrier yet, and role 0 never will. */
SCENE(new_barrier_breaks_beside_an_outsider) {
    if (role == 1) hear("passed0"), hear("passed2"), die();
    tell(role ? "passed2" : "passed0");
    if (role == 2) EXPECT(pthread_barrier_wait(&s->pair), EOWNERDEAD);
}

/* Role 0 has never used the barrier, and stays busy until role 2 is through. */
SCENE(barrier_breaks_beside_a_busy_outsider) {
    if (role) pthread_barrier_wait(&s->pair);
    if (role == 1) hear("passed"), die();
    if (role == 2) tell("passed"), EXPECT(pthread_barrier_wait(&s->pair), EOWNERDEAD), tell("through");
    hear("through");
}

SCENE(broken_barrier_shows_all_waiters_writes) {
    if (role == 1) hear("ready0"), hear("ready2"), die();
    s->word[role] = 1;
    tell(role ? "ready2" : "ready0");
    for (int turn = 0; turn < 2; turn++) EXPECT(pthread_barrier_wait(&s->all), EOWNERDEAD);
    EXPECT(s->word[0] + s->word[2], 2);
}

/* A discarded section does not take with it what a barrier had published before. */
SCENE(published_outlives_its_writer) {
    if (role == 1) s->word[0] = 1;
    meet();
    if (role == 1) hear("passed0"), hear("passed2"), lock(A), s->word[0] = 2, die();
    tell(role ? "passed2" : "passed0");
    if (role == 0) await_death(1), EXPECT(s->word[0], 1);
    if (role == 0) UNDER(A, EXPECT(s->word[0], 1));
}

/* Waiting on B while A is held saves what was written under both, and nothing else. */
SCENE(dies_in_a_nested_wait) {
    if (role == 1) {
        offer_life(), lock(A), s->word[0] = 1, lock(B), s->word[1] = 1;
        for (;;) wait_under(B);
    }
    poll_under(B, &s->word[1], 1);
    if (role == 0) take_life();
    UNDER(A, EXPECT(s->word[0], 0), EXPECT(s->word[1], 1));
}
