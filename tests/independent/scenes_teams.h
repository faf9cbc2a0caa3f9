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
    if (role == 1) hear("ready0"), hear("ready2"), tell("pause-0-2"), hear("did-pause-0-2");
    if (role == 1) UNDER(A, s->word[0] = 2);
    if (role == 1) tell("returned"), hear("never");
    tell(role ? "ready2" : "ready0"), hear("did-pause-0-2"), usleep(500000);
    tell("kill-1"), hear("did-kill-1"), tell("wake-0-2");
    if (heard("returned")) UNDER(A, EXPECT(s->word[0], 2));
    hear("never");
}
