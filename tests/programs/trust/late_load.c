/* Marked threads, one of which loads unknown code while the others have unpublished stores, an open section and atomic updates under way.
 * That code then passes messages by release stores, and races with itself and with those updates. */
#include <assert.h>
#include <dlfcn.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>

enum { ROUNDS = 20, PAGES = 48, WORDS_PER_PAGE = 512 };
#define PAGE _Alignas(4096)
#define LOW UINT64_C(0x00000000ffffffff)
#define HIGH UINT64_C(0xffffffff00000000)

typedef void Release(_Atomic uint64_t *, uint64_t);
typedef uint64_t Acquire(_Atomic uint64_t *);

static Release *_Atomic release;
static Acquire *_Atomic acquire;
static _Atomic int waiting, has_raced;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t pair;
static struct {
    PAGE long early[3];
    PAGE _Atomic uint64_t sent;
    PAGE uint64_t message[PAGES][WORDS_PER_PAGE];
    PAGE _Atomic uint64_t received;
    PAGE _Atomic uint64_t raced;
    PAGE _Atomic uint64_t contested[ROUNDS];
} shared;

/* Leaves a store unpublished until the library is there. */
static void await_library(int number) {
    waiting++;
    shared.early[number] = 1;
    while (!acquire) {}
}

static void race(uint64_t value) {
    for (int round = 0; round < ROUNDS; round++) {
        pthread_barrier_wait(&pair);
        release(&shared.contested[round], value);
        pthread_barrier_wait(&pair);
        assert(shared.contested[round] == LOW || shared.contested[round] == HIGH);
    }
}

static void *send(void *unused) {
    pthread_mutex_lock(&mutex);
    await_library(0);
    for (uint64_t round = 1; round <= ROUNDS; round++) {
        for (int page = 0; page < PAGES; page++) shared.message[page][0] = round;
        release(&shared.sent, round);
        while (acquire(&shared.received) != round) {}
        if (round == ROUNDS / 2) pthread_mutex_unlock(&mutex);
    }
    race(LOW);
    return NULL;
}

static void *receive(void *unused) {
    await_library(1);
    for (uint64_t round = 1; round <= ROUNDS; round++) {
        while (acquire(&shared.sent) != round) {}
        assert(shared.early[0] == 1);
        for (int page = 0; page < PAGES; page++) assert(shared.message[page][0] == round);
        release(&shared.received, round);
    }
    race(HIGH);
    return NULL;
}

static void *exchange(void *unused) {
    waiting++;
    for (uint64_t next = LOW; !has_raced; next ^= LOW) {
        uint64_t found = atomic_exchange(&shared.raced, next);
        assert(found == 0 || found == LOW || found == HIGH);
    }
    return NULL;
}

static void *load(void *unused) {
    while (waiting < 3) {}
    shared.early[2] = 1;
    void *library = dlopen("./libloaded.so", RTLD_NOW);
    assert(library);
    Release *own = dlsym(library, "release");
    own(&shared.raced, HIGH);
    has_raced = 1;
    release = own;
    acquire = dlsym(library, "acquire");
    return NULL;
}

int main(void) {
    void *(*routines[])(void *) = {send, receive, exchange, load};
    pthread_t threads[4];
    pthread_barrier_init(&pair, NULL, 2);
    for (int i = 0; i < 4; i++) assert(pthread_create(&threads[i], NULL, routines[i], NULL) == 0);
    for (int i = 0; i < 4; i++) pthread_join(threads[i], NULL);
    assert(shared.early[0] + shared.early[1] + shared.early[2] == 3 && shared.raced != (LOW | HIGH));
    puts("done");
}
