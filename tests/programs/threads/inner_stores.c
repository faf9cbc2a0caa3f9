/* Under `continue`: a thread fills a record under an outer lock. Under an inner one it stores to some of those bytes in the way that the
   argument names, and mostly the values that are there. It unlocks the inner, and is killed. The inner lock's next holder must find just
   the bytes that this way stores. They are told natively, where the same is done on two backgrounds.
   With -DRANKS the writer is a rank, which has a second thread if there is a second argument. */
#include "stories.h"
#include <immintrin.h>
#include <poll.h>
#include <stdatomic.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/utsname.h>
#ifdef RANKS
#include <lockclock.h>
#endif

enum { BYTES = 5 * 4096, OUTER = 0x11 };
#define AVX512 __attribute__((target("avx512f,avx512vl")))

static pthread_mutex_t *outer, *inner;
static unsigned char *record;
static int ends[2];

__attribute__((target("avx2"))) static void masked(int *at) {
    _mm256_maskstore_epi32(at, _mm256_setr_epi32(-1, 0, 0, -1, -1, 0, -1, 0), _mm256_set1_epi8(OUTER));
}

AVX512 static void scattered(int *at) {
    _mm256_mask_i32scatter_epi32(at, 0xB7, _mm256_setr_epi32(9, -3, 2000, 1, 70, 3000, 5, 4000), _mm256_set1_epi8(OUTER), 4);
}

AVX512 static void compressed(int *at) { _mm512_mask_compressstoreu_epi32(at, 0x8F10, _mm512_set1_epi8(OUTER)); }

static void fill_backwards(void *last, size_t count) {
    __asm__ volatile("std; rep stosl; cld" : "+D"(last), "+c"(count) : "a"(OUTER * 0x01010101) : "memory");
}

static void move(void *to, void *from, size_t count) { __asm__ volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(count) : : "memory"); }

/* What the calls read must be there before the inner section begins. */
static void prepare(unsigned char *at) {
    if (is("poll")) for (int i = 0; i < 2; i++) ((struct pollfd *)at)[i].fd = ends[i], ((struct pollfd *)at)[i].events = POLLIN | POLLOUT;
    if (is("or") || is("swap") || is("failed-swap")) *(int *)at = OUTER * 0x01010101;
}

static void store(unsigned char *at) {
    int expected = is("swap") ? OUTER * 0x01010101 : 5;
    socklen_t length = sizeof(struct sockaddr_un);
    if (is("masked")) masked((int *)at);
    if (is("scattered")) scattered((int *)at);
    if (is("compressed")) compressed((int *)at);
    if (is("bytes")) _mm_maskmoveu_si128(_mm_set1_epi8(OUTER), _mm_set1_epi32(0x80000080), (char *)at), _mm_sfence();
    if (is("memset")) memset(at + 3, OUTER, 3 * 4096 + 100);
    if (is("backwards")) fill_backwards(at + 9001, 2200);
    if (is("overlapping")) *at = OUTER, move(at + 1, at, 9000);
    if (is("atomic")) atomic_store((atomic_int *)at, OUTER * 0x01010101);
    if (is("or")) atomic_fetch_or((atomic_int *)at, OUTER);
    if (is("swap") || is("failed-swap")) atomic_compare_exchange_strong((atomic_int *)at, &expected, OUTER * 0x01010101);
    if (is("uname")) CHECK(!uname((struct utsname *)at));
    if (is("poll")) CHECK(poll((struct pollfd *)at, 2, 0) == 2);
    if (is("name")) CHECK(!getsockname(ends[0], (struct sockaddr *)at, &length));
}

static void *write_and_die(void *unused) {
    pthread_mutex_lock(outer);
    memset(record, OUTER, BYTES);
    prepare(record + 64), store(record + 64);
    pthread_mutex_lock(inner);
    store(record + 64);
    pthread_mutex_unlock(inner);
    raise(SIGKILL);
    return unused;
}

static inline void *idle(void *unused) {
    for (;;) pause();
    return unused;
}

int main(int argc, char **argv) {
    static __thread _Alignas(64) unsigned char one[BYTES], other[BYTES], before[BYTES];
    story = argv[1];
    if (is("masked") ? !__builtin_cpu_supports("avx2") : (is("scattered") || is("compressed")) && !__builtin_cpu_supports("avx512vl")) return 0;
    CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    memset(one, 0x55, BYTES), memset(other, 0xAA, BYTES);
    prepare(one + 64), prepare(other + 64), memcpy(before, one, BYTES);
    store(one + 64), store(other + 64);
    handle_deaths();
#ifdef RANKS
    record = lockclock_region("record", BYTES), outer = lockclock_region("locks", 2 * sizeof *outer), inner = outer + 1;
    if (lockclock_rank() == 0) pthread_mutex_lock(outer), memset(record, 0xEE, BYTES), pthread_mutex_unlock(outer);
    CHECK(!lockclock_barrier());
    if (lockclock_rank() && argc > 2) start(idle, NULL);
    if (lockclock_rank()) write_and_die(NULL);
    CHECK(lockclock_barrier() == EOWNERDEAD);
#else
    record = aligned_alloc(4096, BYTES), outer = calloc(2, sizeof *outer), inner = outer + 1;
    memset(record, 0xEE, BYTES);
    pthread_join(start(write_and_die, NULL), NULL);
#endif
    pthread_mutex_lock(inner);
    for (int i = 0; i < BYTES; i++) {
        int is_stored = one[i] == other[i] && (before[i] == 0x55 || is("or") || is("swap"));
        if (record[i] != (is_stored ? one[i] : 0xEE)) return printf("byte %d, which is %sstored, holds %#x\n", i, is_stored ? "" : "not ", record[i]), 1;
    }
}
