/* Atomic instructions, fences and futexes, also beside locks, in handlers, and when their threads die. */
#include <linux/futex.h>

#define ADD(word, more) __atomic_fetch_add(word, more, __ATOMIC_RELAXED)
#define FENCE() __atomic_thread_fence(__ATOMIC_SEQ_CST)

enum { ADDITIONS = 60 };

/* One word holds three atomics, and a byte that a mutex guards. */
SCENE(atomics_share_a_word) {
    struct { uint8_t byte, locked; uint16_t half; uint32_t whole; } *word = (void *)s->bulk;
    for (int turn = 0; turn < ADDITIONS; turn++) {
        ADD(&word->byte, 1), ADD(&word->half, 1), ADD(&word->whole, 1), s->bulk[8 + role]++;
        UNDER(A, word->locked++);
    }
    meet();
    EXPECT(word->byte, ROLES * ADDITIONS), EXPECT(word->half, ROLES * ADDITIONS), EXPECT(word->whole, ROLES * ADDITIONS);
    EXPECT(word->locked, ROLES * ADDITIONS), expect_bulk(s->bulk + 8, ROLES, ADDITIONS);
}

/* Each stores, fences and loads the other's flag. At least one must see it. */
SCENE(fences_order_stores_and_loads) {
    volatile uint8_t *flags = s->bulk;
    for (int turn = 1; turn <= 200; turn++) {
        if (role) flags[role * PAGE] = turn, FENCE(), s->word[role] = flags[(3 - role) * PAGE];
        meet(), EXPECT(s->word[1] == (uint64_t)turn || s->word[2] == (uint64_t)turn, 1), meet();
    }
}

SCENE(sequential_store_orders_earlier_writes) {
    for (uint64_t turn = role; turn < 45; turn += ROLES) {
        while (__atomic_load_n(&s->word[0], __ATOMIC_SEQ_CST) != turn) sched_yield();
        expect_bulk(s->bulk, 40 * PAGE, turn), memset(s->bulk, turn + 1, 40 * PAGE);
        __atomic_store_n(&s->word[0], turn + 1, __ATOMIC_SEQ_CST);
    }
}

SCENE(mutex_made_of_a_futex) {
    uint32_t *held = (uint32_t *)s->word;
    for (int turn = 0; turn < ADDITIONS; turn++) {
        while (__atomic_exchange_n(held, 1, __ATOMIC_ACQUIRE)) syscall(SYS_futex, held, FUTEX_WAIT_PRIVATE, 1, NULL);
        expect_bulk(s->bulk, 3 * PAGE, s->word[1]), memset(s->bulk, ++s->word[1], 3 * PAGE);
        (void)!__atomic_exchange_n(held, 0, __ATOMIC_RELEASE), syscall(SYS_futex, held, FUTEX_WAKE_PRIVATE, 1);
    }
    meet(), EXPECT(s->word[1], ROLES * ADDITIONS);
}

SCENE(spin_lock_with_a_release_store) {
    for (int turn = 0; turn < ADDITIONS; turn++) {
        while (__atomic_exchange_n(&s->word[0], 1, __ATOMIC_ACQUIRE)) continue;
        EXPECT(s->bulk[0], s->bulk[9 * PAGE]), s->bulk[0]++, s->bulk[9 * PAGE]++;
        __atomic_store_n(&s->word[0], 0, __ATOMIC_RELEASE);
    }
    meet(), EXPECT(s->bulk[0], ROLES * ADDITIONS);
}

static _Thread_local volatile uint64_t added_by_handler;

static void add_in_a_handler(int number) { (void)number, ADD(&s->word[0], 1), added_by_handler++; }

SCENE(handlers_add_too) {
    sigset_t all;
    signal(SIGUSR1, add_in_a_handler), meet();
    for (int turn = 0; turn < ADDITIONS; turn++) ADD(&s->word[0], 1), pthread_kill(threads[1 + turn % 2], SIGUSR1);
    sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, NULL), s->word[1 + role] = added_by_handler, meet();
    EXPECT(s->word[0], ROLES * ADDITIONS + s->word[2] + s->word[3]);
}

SCENE(atomic_outlives_its_machine) {
    expect_bulk(s->bulk, 20 * PAGE, 0), meet();
    if (role == 1) hear("passed0"), hear("passed2"), memset(s->bulk, 7, 20 * PAGE), ADD(&s->word[0], 1);
    if (role == 1) tell("kill-1"), hear("never");
    tell(role ? "passed2" : "passed0"), hear("did-kill-1");
    EXPECT(ADD(&s->word[0], 0), 1), expect_bulk(s->bulk, 20 * PAGE, 7);
}

/* The atomic's change is discarded with the section's other writes. */
SCENE(atomic_in_a_dead_section) {
    if (role == 1) lock(A), s->word[1] = 1, ADD(&s->word[0], 1), s->word[3] = 1;
    bury_the_writer(role);
    if (role == 0) UNDER(A, EXPECT(ADD(&s->word[0], 0), 0), EXPECT(s->word[1], 0), EXPECT(s->word[3], 0));
}

/* Another has gone on from the change, and the section's last write is lost. So the job must stop before anybody has the lock. */
SCENE(used_atomic_in_a_dead_section) {
    if (role == 1) s->word[2] = 1, lock(A), s->word[1] = 1, ADD(&s->word[0], 1), tell("added"), hear("used"), s->word[3] = 1;
    if (role == 2) hear("added"), EXPECT(ADD(&s->word[0], 1), 1), tell("used");
    bury_the_writer(role);
    if (role == 0) UNDER(A, tell("granted"));
}

SCENE(dies_just_after_a_failed_swap) {
    uint64_t wrong = 9;
    if (role == 1) hear("passed0"), hear("passed2"), ADD(&s->word[0], 1);
    if (role == 1) __atomic_compare_exchange_n(&s->word[0], &wrong, 5, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST), die();
    tell(role ? "passed2" : "passed0");
    if (role == 0) await_death(1), EXPECT(ADD(&s->word[0], 1), 1);
}

/* The readers have old copies of the bulk, and only load. They need not see the store, but if they do, the bulk is new. */
SCENE(load_sees_what_came_before_a_store) {
    for (uint64_t turn = 1; turn <= 20; turn++) {
        expect_bulk(s->bulk, 8 * PAGE, turn - 1), meet();
        if (role == (int)(turn % ROLES)) memset(s->bulk, turn, 8 * PAGE), __atomic_store_n(&s->word[0], turn, __ATOMIC_SEQ_CST);
        for (int look = 0; look < 200 && __atomic_load_n(&s->word[0], __ATOMIC_SEQ_CST) != turn; look++) usleep(100);
        if (__atomic_load_n(&s->word[0], __ATOMIC_SEQ_CST) == turn) expect_bulk(s->bulk, 8 * PAGE, turn);
        meet();
    }
}
