/* Under `continue`: functions that the runtime serves under locks of its own write to guarded memory, within a section. */
#include "stories.h"
#include <semaphore.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static FILE *mains_stream;
static sem_t posted, answered;

static struct guarded {
    char first[128], second[256], line[16], block[16], name[16], memory[16], *grown;
    size_t length;
    void *aligned;
    pthread_key_t key;
    pthread_t child;
    timer_t timer;
    int number, count, ends[2];
} guarded, before;

static void use_generator(void) {
    for (int i = 0; i < 50; i++) random();
    initstate(4, guarded.second, sizeof guarded.second);
    srandom(5);
    for (int i = 0; i < 50; i++) random();
    setstate(guarded.first);
    setstate(guarded.second);
}

static void use_streams(void) {
    CHECK(fgets(guarded.line, sizeof guarded.line, mains_stream) && fscanf(mains_stream, "%d", &guarded.number) == 1);
    CHECK(fread(guarded.block, 1, 3, mains_stream) == 3 && getline(&guarded.grown, &guarded.length, mains_stream) > 0);
    FILE *own = fmemopen(guarded.memory, sizeof guarded.memory, "w");
    CHECK(fputs("text", own) >= 0 && fclose(own) == 0);
}

static void use_the_rest(void) {
    CHECK(posix_memalign(&guarded.aligned, 4096, 1 << 24) == 0 && pthread_key_create(&guarded.key, NULL) == 0);
    CHECK(pthread_setname_np(pthread_self(), "holder") == 0);
    CHECK(pthread_getname_np(pthread_self(), guarded.name, sizeof guarded.name) == 0);
    CHECK(timer_create(CLOCK_MONOTONIC, NULL, &guarded.timer) == 0 && pipe(guarded.ends) == 0);
    CHECK(sem_post(&posted) == 0 && sem_getvalue(&posted, &guarded.count) == 0);
    CHECK(pthread_create(&guarded.child, NULL, nothing, NULL) == 0);
}

static void *hold(void *dies) {
    pthread_mutex_lock(&mutex);
    use_generator(), use_streams(), use_the_rest();
    if (dies) raise(SIGKILL);
    pthread_mutex_unlock(&mutex);
    return NULL;
}

static void *draw_and_ask(void *unused) {
    pthread_mutex_lock(&mutex);
    printf("%ld\n", random());
    sem_post(&posted), sem_wait(&answered);
    printf("%ld\n", random());
    pthread_mutex_unlock(&mutex);
    return unused;
}

/* Only the generator's place in its array is not put back by this. */
static void *rewind_generator(void *unused) {
    pthread_mutex_lock(&mutex);
    printf("%ld\n", random());
    memcpy(guarded.first, before.first, sizeof before.first), setstate(guarded.first);
    pthread_mutex_unlock(&mutex);
    return unused;
}

int main(int argc, char **argv) {
    begin(argc, argv);
    handle_deaths();
    sem_init(&posted, 0, 0), sem_init(&answered, 0, 0);
    mains_stream = fopen("input", "w+");
    fputs("line\n17 block and rest\n", mains_stream), rewind(mains_stream);
    initstate(3, guarded.first, sizeof guarded.first);
    memcpy(&before, &guarded, sizeof guarded);
    if (is("dies")) {
        CHECK(pthread_join(start(hold, argv), NULL) == EOWNERDEAD);
        pthread_mutex_lock(&mutex);
        CHECK(memcmp(&guarded, &before, sizeof guarded) == 0);
    } else if (is("asks")) {
        pthread_t asker = start(draw_and_ask, NULL);
        sem_wait(&posted), printf("%ld\n", random()), sem_post(&answered);
        finish(asker);
    } else {
        in_thread(is("rewinds") ? rewind_generator : hold);
    }
    printf("%ld\n", random());
    for (size_t i = 0; i < sizeof guarded.second; i++) printf("%02hhx", guarded.second[i]);
}
