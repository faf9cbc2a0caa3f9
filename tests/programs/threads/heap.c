/* malloc and its relatives: any thread may use, resize and free what another allocated. */
#include "common.h"
#include <malloc.h>

enum { BLOCKS = 300, ROUNDS = 4 };
static unsigned char *blocks[TEAM][BLOCKS];
static char *texts[TEAM][5];
static pthread_barrier_t barrier;

static size_t size_of(int index) { return 1 + (size_t)index * index; }

static void *churn(void *number) {
    long me = (long)number, next = (me + 1) % TEAM;
    for (int round = 0; round < ROUNDS; round++) {
        for (int i = 0; i < BLOCKS; i++) {
            unsigned char *block = blocks[me][i] = calloc(1, size_of(i));
            for (size_t j = 0; j < size_of(i); j++) CHECK(block[j] == 0);
            memset(block, me + round + 1, size_of(i));
        }
        pthread_barrier_wait(&barrier);
        for (int i = 0; i < BLOCKS; i++) {
            CHECK(malloc_usable_size(blocks[next][i]) >= size_of(i));
            unsigned char *block = i % 3 ? blocks[next][i] : realloc(blocks[next][i], 2 * size_of(i));
            for (size_t j = 0; j < size_of(i); j++) CHECK(block[j] == next + round + 1);
            free(block);
        }
        pthread_barrier_wait(&barrier);
    }
    for (int i = 0; i < 200000; i++) free(*(void *volatile *)&(void *){malloc(i % 500)});
    return NULL;
}

static void *make_texts(void *number) {
    long me = (long)number;
    char lines[] = "a line\nanother\n";
    size_t capacity = 0;
    FILE *stream = fmemopen(lines, strlen(lines), "r");
    texts[me][0] = strdup(lines + 7);
    texts[me][1] = strndup(lines, 3);
    CHECK(asprintf(&texts[me][2], "%ld %s %.1f %d %d %d %d", me, "and", 0.5, 1, 2, 3, 4) > 0);
    CHECK(getline(&texts[me][3], &capacity, stream) == 7);
    texts[me][4] = realpath("/usr/..", NULL);
    fclose(stream);
    return NULL;
}

int main(void) {
    pthread_barrier_init(&barrier, NULL, TEAM);
    team(churn);

    void *aligned;
    CHECK(posix_memalign(&aligned, 1 << 16, 100) == 0 && (uintptr_t)aligned % (1 << 16) == 0);
    CHECK((uintptr_t)aligned_alloc(64, 192) % 64 == 0 && (uintptr_t)valloc(5000) % 4096 == 0);
    CHECK(posix_memalign(&aligned, 24, 100) == EINVAL);
    volatile size_t too_much = 1L << 50;
    CHECK(malloc(too_much) == NULL && errno == ENOMEM && calloc(too_much, too_much) == NULL);

    team(make_texts);
    for (long i = 0; i < TEAM; i++) {
        for (int j = 0; j < 5; j++) printf(" [%s]", texts[i][j]), free(texts[i][j]);
        puts("");
    }
    return 0;
}
