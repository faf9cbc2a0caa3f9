/* What a barrier of only some workers shows, and what inner mutexes and early unlocks pass on. */

/* The write is two locks away from role 1, and role 2 takes neither. */
SCENE(team_hears_through_a_chain) {
    for (uint64_t turn = 1; turn <= 20; turn++) {
        if (role == 0) UNDER(A, memset(s->bulk, turn, 3 * PAGE));
        if (role == 0) UNDER(B, s->word[1] = turn);
        if (role == 1) poll_under(B, &s->word[1], turn);
        if (role) pthread_barrier_wait(&s->pair), expect_bulk(s->bulk, 3 * PAGE, turn);
        meet();
    }
}

SCENE(team_hears_through_a_death) {
    expect_bulk(s->bulk, PAGE, 0), meet();
    if (role == 1) UNDER(A, memset(s->bulk, 7, PAGE));
    bury_the_writer(role);
    pthread_barrier_wait(&s->pair), expect_bulk(s->bulk, PAGE, 7);
}

SCENE(barrier_of_all_goes_by_the_clock) {
    for (int turn = 1; turn <= 20; turn++) {
        if (role == turn % ROLES) UNDER(turn % LOCKS, memset(s->bulk + turn, turn, PAGE));
        meet(), expect_bulk(s->bulk + turn, PAGE, turn), meet();
    }
}

SCENE(inner_mutex_saves_the_outer_section) {
    if (role == 1) lock(A), s->word[0] = 1;
    if (role == 1) UNDER(B, s->word[1] = 1);
    if (role == 1) hear("seen"), unlock(A);
    if (role == 2) poll_under(B, &s->word[1], 1), EXPECT(s->word[0], 1), tell("seen");
}

/* Role 1's last unlock may return while no other node listens. If it does, nobody may go on without that section. */
SCENE(early_unlock_is_never_missed) {
    for (int turn = 0; role == 1 && turn < 50; turn++) UNDER(A, s->word[0] = 1, s->word[1]++);
    if (role == 1) hear("ready0"), hear("ready2"), whisper("abandon-1"), hear("abandoned");
    if (role == 1) UNDER(A, s->word[0] = 2);
    if (role == 1) whisper("returned"), hear("never");
    tell(role ? "ready2" : "ready0"), hear("did-abandon-1");
    if (heard("returned")) UNDER(A, EXPECT(s->word[0], 2));
    hear("never");
}

/* The role passes a barrier of its own, with sections between, until it hears the cue. So it is a team on one node. */
static void step_alone(int role, const char *cue) {
    pthread_barrier_t *own = &s->alone[role];
    for (int step = 0; step < 20 || !heard(cue); step++) {
        UNDER(LOCKS - 1 - role, s->word[WORDS - 1 - role]++);
        pthread_barrier_wait(own), usleep(500);
        if (step == 20 - 1) (void)*(volatile uint8_t *)s->bulk, tell("stepping");
    }
}

static void write_once_it_steps(void) { hear("stepping"); UNDER(A, memset(s->bulk, 7, PAGE)); }
static void pass_the_word(void) { UNDER(B, s->word[1] = 1); tell("passed"); }

/* The others wait for this, since an exit would publish. */
static void expect_at_its_own_barrier(int role) {
    pthread_barrier_wait(&s->alone[role]), expect_bulk(s->bulk, PAGE, 7), tell("checked");
}

static void take_the_word(int role) {
    step_alone(role, "passed");
    UNDER(B, EXPECT(s->word[1], 1));
    expect_at_its_own_barrier(role);
}

SCENE(team_hears_through_a_death_and_a_lock) {
    if (role == 1) write_once_it_steps(), die();
    if (role == 0) await_death(1), pass_the_word();
    if (role == 2) take_the_word(role);
    hear("checked");
}

/* The team takes no lock, so nothing but the news of the death can make its barrier show the write. */
static void step_past_a_death(int role, pthread_barrier_t *barrier) {
    if (role == 1) write_once_it_steps(), die();
    for (int step = 0; step < 30; step++) pthread_barrier_wait(barrier);
    EXPECT(s->bulk[0], 0), pthread_barrier_wait(barrier);
    if (role == 0) tell("stepping"), await_death(1);
    pthread_barrier_wait(barrier), expect_bulk(s->bulk, PAGE, 7);
}

SCENE(lockless_pair_hears_through_a_death) { step_past_a_death(role, &s->pair); }

SCENE(lockless_loner_hears_through_a_death) {
    if (role == 2) return hear("checked");
    step_past_a_death(role, &s->alone[0]), tell("checked");
}

SCENE(team_hears_what_the_dead_had_heard) {
    if (role == 2) write_once_it_steps(), pass_the_word(), hear("checked");
    if (role == 1) poll_under(B, &s->word[1], 1), tell("dying"), die();
    if (role == 0) step_alone(role, "dying"), await_death(1), expect_at_its_own_barrier(role);
}

/* The signaller never takes the waiter's mutex. */
SCENE(team_hears_through_a_signal_and_a_lock) {
    if (role == 0) UNDER(C, tell("waiting"), wait_under(C));
    if (role == 0) tell("woken"), pass_the_word();
    if (role == 1) hear("waiting"), write_once_it_steps();
    while (role == 1 && !heard("woken")) pthread_cond_signal(&s->changed), usleep(1000);
    if (role == 2) take_the_word(role);
    hear("checked");
}

SCENE(team_is_shown_in_a_system_call) {
    uint8_t copy[PAGE];
    int ends[2];
    if (role == 0) write_once_it_steps(), pass_the_word();
    if (role != 1) return hear("checked");
    step_alone(role, "passed"), poll_under(B, &s->word[1], 1), pthread_barrier_wait(&s->alone[role]);
    EXPECT(pipe(ends), 0), EXPECT(write(ends[1], s->bulk, PAGE), PAGE), EXPECT(read(ends[0], copy, PAGE), PAGE);
    expect_bulk(copy, PAGE, 7), tell("checked");
}
