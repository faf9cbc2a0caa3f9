/* Who sees what, when nothing fails. */

/* Of each five bytes, three belong to three locks, one to a role and no lock, and one to nobody. */
SCENE(neighbours) {
    enum { TURNS = 300, SPAN = PAGE + 100 };
    for (int turn = 1; turn <= TURNS; turn++) {
        int which = (turn + role) % 3;
        lock(which);
        uint8_t before = s->bulk[which];
        for (int at = which; at < SPAN; at += 5) EXPECT(s->bulk[at]++, before);
        unlock(which);
        for (int at = 3 + 5 * role; at < SPAN; at += 15) EXPECT(s->bulk[at]++, (uint8_t)(turn - 1));
        if (turn % 70 == 0) meet();
    }
    meet();
    for (int at = 0; at < SPAN; at++) EXPECT(s->bulk[at], at % 5 == 4 ? 0 : (uint8_t)TURNS);
}

/* Each word is also bound to the next lock, through which an older value must never come back. */
SCENE(hand_over_hand) {
    enum { WALKS = 100 };
    for (int walk = 0; walk < WALKS; walk++) {
        lock(0);
        uint64_t turn = s->word[0];
        for (int at = 0; at < LOCKS - 1; at++) {
            if ((walk + role) % 2) EXPECT(s->word[at]++, turn);
            lock(at + 1);
            if ((walk + role) % 2 == 0) EXPECT(s->word[at]++, turn);
            unlock(at);
        }
        unlock(LOCKS - 1);
    }
    meet();
    for (int at = 0; at < LOCKS - 1; at++) EXPECT(s->word[at], ROLES * WALKS);
}

SCENE(nested_and_undone) {
    if (role == 1) {
        lock(A);
        s->word[0] = 5;
        UNDER(B, s->word[0] = 0, s->word[1] = 7, s->word[2] = 9);
        s->word[1] = 0;
        unlock(A);
        tell("saved");
    }
    hear("saved");
    if (role == 0) UNDER(B, EXPECT(s->word[2], 9));
    UNDER(A, EXPECT(s->word[0], 0), EXPECT(s->word[1], 0), EXPECT(s->word[2], 9));
    UNDER(B, (void)0);
    UNDER(A, EXPECT(s->word[1], 0));
    meet();
    EXPECT(s->word[0] + s->word[1], 0);
}

SCENE(inner_unlock_shows_through_inner_lock) {
    if (role == 1) UNDER(A, UNDER(B, s->word[0] = 1); tell("inner"); hear("seen"); EXPECT(s->word[0], 1));
    if (role == 0) {
        hear("inner");
        UNDER(B, EXPECT(s->word[0], 1));
        EXPECT(pthread_mutex_trylock(&s->locks[A]), EBUSY);
        tell("seen");
    }
}

SCENE(readable_after_unlock) {
    if (role == 1) UNDER(A, memset(s->bulk, 7, BULK), s->word[0] = 1);
    poll_under(A, &s->word[0], 1);
    UNDER(B, s->word[1]++);
    expect_bulk(s->bulk, BULK, 7);
}

/* The same few values come round again, under another lock or none, and from another role. */
SCENE(changing_lock) {
    unsigned random = 1;
    for (int turn = 0; turn < 200; turn++) {
        int writer = rand_r(&random) % ROLES, which = rand_r(&random) % 4, value = rand_r(&random) % 3;
        if (role == writer && which == D) s->word[0] = value;
        if (role == writer && which != D) UNDER(which, s->word[0] = value);
        meet();
        UNDER((turn + role) % 3, EXPECT(s->word[0], value));
        EXPECT(s->word[0], value);
        meet();
    }
}

SCENE(own_data_under_any_lock) {
    unsigned random = role;
    for (int turn = 0; turn < 600; turn++) {
        int which = rand_r(&random) % 5;
        if (which == 4) EXPECT(s->word[role]++, turn);
        else UNDER(which, EXPECT(s->word[role]++, turn), s->word[4 + which]++);
    }
    meet();
    for (int which = 0; which < 4; which++) UNDER(which, (void)0);
    for (int other = 0; other < ROLES; other++) EXPECT(s->word[other], 600);
}

SCENE(initialised_then_locked) {
    if (role == 1) {
        s->word[0] = 0x1111, s->word[1] = 7, s->word[2] = 0x0100;
        UNDER(A, s->word[0] = 0x2222, s->word[1] = 0, s->word[2]++);
        tell("saved");
    }
    hear("saved");
    UNDER(A, EXPECT(s->word[0], 0x2222), EXPECT(s->word[1], 0), EXPECT(s->word[2], 0x0101));
    if (role == 2) UNDER(A, s->word[3] = 1);
    meet();
    EXPECT(s->word[0], 0x2222), EXPECT(s->word[1], 0), EXPECT(s->word[2], 0x0101);
}

/* The first writer publishes last, and must not bring its first value back. */
SCENE(late_publication_does_not_undo) {
    if (role == 1) s->word[0] = 1;
    if (role == 1) UNDER(A, s->word[0] = 2);
    if (role == 2) poll_under(A, &s->word[0], 2);
    if (role == 2) UNDER(A, s->word[0] = 0, tell("changed"));
    hear("changed");
    meet();
    EXPECT(s->word[0], 0);
}

SCENE(no_wake_up_lost_or_spurious) {
    enum { TOKENS = 200 };
    uint64_t *waiting = &s->word[0], *signalled = &s->word[1], *woken = &s->word[2];
    lock(A);
    for (int taken = 0; role && taken < TOKENS; taken++) {
        ++*waiting;
        wait_under(A);
        EXPECT(++*woken <= *signalled, 1);
    }
    unlock(A);
    for (int sent = 0; !role && sent < 2 * TOKENS;)
        UNDER(A, if (*waiting > *signalled) ++*signalled, sent++, pthread_cond_signal(&s->changed));
    meet();
    EXPECT(*woken, 2 * TOKENS);
}

SCENE(timed_wait_saves_and_acquires) {
    if (role == 1) poll_under(A, &s->word[0], 1);
    if (role == 1) UNDER(A, s->word[1] = 1);
    if (role) return;
    lock(A);
    s->word[0] = 1;
    while (!s->word[1]) {
        struct timespec soon = in_ms(5);
        EXPECT(pthread_cond_timedwait(&s->changed, &s->locks[A], &soon), ETIMEDOUT);
    }
    unlock(A);
}

/* A buffer filled unlocked is handed round, with the signal inside the section or just after it. */
SCENE(hand_made_queue) {
    if (role == 0) UNDER(A, pthread_cond_broadcast(&s->changed));
    meet();
    for (uint64_t turn = role; turn < 90; turn += ROLES) {
        UNDER(A, while (s->word[0] != turn) wait_under(A));
        expect_bulk(s->bulk + 100, 3 * PAGE, turn);
        memset(s->bulk + 100, turn + 1, 3 * PAGE);
        UNDER(A, s->word[0]++; if (turn % 2) pthread_cond_broadcast(&s->changed));
        if (turn % 2 == 0) pthread_cond_broadcast(&s->changed);
    }
}

/* The mutex has met no condition variable when it is unlocked: the signal just after makes it publish. */
SCENE(first_signal_after_unlock) {
    if (role == 1) {
        s->word[1] = 5;
        UNDER(A, s->word[0] = 1);
        pthread_cond_signal(&s->changed);
        tell("signalled");
    }
    hear("signalled");
    UNDER(A, while (!s->word[0]) wait_under(A));
    EXPECT(s->word[1], 5);
}

/* With release: role 0 never takes A, yet gets all that role 2 was shown. */
SCENE(release_is_transitive) {
    if (role == 1) s->word[2] = 5;
    if (role == 1) UNDER(A, s->word[0] = 1);
    if (role == 2) poll_under(A, &s->word[0], 1);
    if (role == 2) UNDER(B, s->word[1] = 1);
    if (role == 0) poll_under(B, &s->word[1], 1), EXPECT(s->word[0], 1), EXPECT(s->word[2], 5), tell("seen");
    hear("seen");
}

/* A barrier of some shows what an outsider saved, once any member has heard from it, even through another lock. */
SCENE(barrier_shows_outsiders_writes) {
    if (role == 1) {
        UNDER(A, s->word[0] = 1);
        UNDER(B, s->bulk[0] = 1);
        return hear("seen");
    }
    for (int is_saved = role == 0; !is_saved;) UNDER(B, is_saved = s->bulk[0]);
    pthread_barrier_wait(&s->pair);
    EXPECT(s->word[0], 1);
    if (role == 0) tell("seen");
}

/* Promise 4 to the letter: a barrier of all shows every saved write, though its writer told nobody. */
SCENE(barrier_of_all_shows_every_saved_write) {
    for (int turn = 1; turn <= 120; turn++) {
        if (turn % 40 == 0 && role == turn / 40 - 1) UNDER(A, s->word[0] = turn);
        meet();
        EXPECT(s->word[0], turn / 40 * 40);
        meet();
    }
}

/* A page long rewritten by one role alone is then read by others, and changed under a lock. */
SCENE(owned_page_is_shared_again) {
    for (int turn = 1; turn <= 300; turn++) {
        memset(s->bulk + role * 4 * PAGE, turn, PAGE);
        meet();
    }
    uint8_t *next = s->bulk + (role + 1) % ROLES * 4 * PAGE;
    UNDER(role, EXPECT(next[9]++, (uint8_t)300));
    meet();
    for (int other = 0; other < ROLES; other++) EXPECT(s->bulk[other * 4 * PAGE + 9], (uint8_t)301);
}

SCENE(read_into_a_section) {
    int ends[2];
    if (role == 1) {
        EXPECT(pipe(ends), 0), EXPECT(write(ends[1], "\7\7\7\7", 4), 4);
        UNDER(A, EXPECT(read(ends[0], s->bulk + PAGE - 2, 4), 4), s->word[0] = 1);
    }
    poll_under(A, &s->word[0], 1);
    expect_bulk(s->bulk + PAGE - 2, 4, 7);
}

/* Byte-sized counters of four locks, changed under random sets of them that are unlocked in any order. */
SCENE(random_nests) {
    enum { TURNS = 1500, COPIES = 5, APART = 1999 };
    unsigned random = role + 1;
    for (int turn = 1; turn <= TURNS; turn++) {
        unsigned wanted = 1 + rand_r(&random) % 15, held = 0;
        while (wanted | held) {
            int which = rand_r(&random) % 4;
            if (wanted && rand_r(&random) % 3) {
                which = __builtin_ctz(wanted);
                lock(which), held |= 1 << which, wanted &= wanted - 1;
            } else if (held >> which & 1 && rand_r(&random) % 2) {
                unlock(which), held &= ~(1 << which);
            }
            if (!(held >> which & 1)) continue;
            uint8_t before = s->word[which]++ % 3;
            for (int copy = 0; copy < COPIES; copy++) {
                EXPECT(s->bulk[copy * APART + which], before);
                s->bulk[copy * APART + which] = s->word[which] % 3;
            }
            s->word[4 + role]++;
        }
        if (turn % 100 == 0) meet();
    }
    EXPECT(s->word[0] + s->word[1] + s->word[2] + s->word[3], s->word[4] + s->word[5] + s->word[6]);
}

/* The others have old copies of the bulk. Role 2 hears of it only through a second mutex. */
SCENE(plain_mutex_passes_on_unlocked_writes) {
    expect_bulk(s->bulk, BULK / 4, 0), meet();
    if (role == 1) s->word[1] = 5, memset(s->bulk, 7, BULK / 4);
    if (role == 1) UNDER(A, s->word[0] = 1);
    if (role == 0) poll_under(A, &s->word[0], 1);
    if (role == 0) UNDER(B, s->word[2] = 1);
    if (role == 2) poll_under(B, &s->word[2], 1);
    EXPECT(s->word[1], 5), expect_bulk(s->bulk, BULK / 4, 7);
    if (role != 1) tell(role ? "seen2" : "seen0");
    hear("seen0"), hear("seen2");
}

/* In a job that outlives its workers, an unlocked write passed through the mutex before it first met a condition variable. */
SCENE(late_first_wait_misses_nothing) {
    if (role == 1) s->word[1] = 5;
    if (role == 1) UNDER(A, s->word[0] = 1);
    if (role == 1) UNDER(B, s->word[2] = 1);
    if (role == 0) {
        poll_under(A, &s->word[0], 1);
        struct timespec soon = in_ms(5);
        UNDER(A, pthread_cond_timedwait(&s->changed, &s->locks[A], &soon));
        EXPECT(s->word[1], 5);
        tell("waited");
    }
    hear("waited");
    meet();
}
