// A thread dies in a section in which it has copied a shared_ptr, or raised a count and lowered it again.
//
// passing_changes pointer|count|loaded|changed|posted|stored|kept|replaced|fetched
// The last seven are as `count`. But `main` loads or changes the raised count; or the thread posts meanwhile, has stored to the count
// beforehand, keeps a copy of the pointer, or replaces that atomically. With `fetched`, `main` loads the new one.
#include <csignal>
#include <cstdio>
#include <cstring>
#include <memory>
#include <mutex>
#include <pthread.h>
#include <semaphore.h>
#include <unistd.h>

extern "C" void lockclock_handles_deaths() __attribute__((weak));

std::mutex mutex;
std::shared_ptr<int> settings = std::make_shared<int>(1), kept;
sem_t posted;
long balance, count;
int raised[2], used[2];
const char *story;

bool is(const char *name) { return !strcmp(story, name); }
void tell(int *pipe) { if (write(pipe[1], "", 1) != 1) abort(); }
void hear(int *pipe) { char byte; if (read(pipe[0], &byte, 1) != 1) abort(); }
__attribute__((noinline)) int value_of(std::shared_ptr<int> pointer) { return *pointer; }

void *work(void *) {
    std::lock_guard<std::mutex> guard(mutex);
    balance = 1;
    if (is("pointer")) {
        for (int i = 0; i < 3; i++) balance += value_of(settings);
    } else {
        if (is("stored")) count = 5;
        __atomic_fetch_add(&count, 1, __ATOMIC_SEQ_CST);
        if (is("replaced") || is("fetched")) std::atomic_store(&settings, std::make_shared<int>(2));
        if (is("loaded") || is("changed") || is("fetched")) tell(raised), hear(used);
        if (is("posted")) sem_post(&posted);
        if (is("kept")) kept = settings;
        __atomic_fetch_sub(&count, 1, __ATOMIC_SEQ_CST);
    }
    raise(SIGKILL);
    return nullptr;
}

int main(int, char **argv) {
    story = argv[1];
    lockclock_handles_deaths();
    if (pipe(raised) || pipe(used) || sem_init(&posted, 0, 0)) abort();
    pthread_t thread;
    pthread_create(&thread, nullptr, work, nullptr);
    if (is("loaded") || is("changed") || is("fetched")) {
        hear(raised);
        if (is("fetched") && *std::atomic_load(&settings) != 2) abort();
        if (is("loaded") && __atomic_load_n(&count, __ATOMIC_SEQ_CST) != 1) abort();
        if (is("changed")) __atomic_fetch_add(&count, 1, __ATOMIC_SEQ_CST), __atomic_fetch_sub(&count, 1, __ATOMIC_SEQ_CST);
        tell(used);
    }
    pthread_join(thread, nullptr);
    std::lock_guard<std::mutex> guard(mutex);
    if (*settings != 1) abort();
    printf("%ld %ld %ld\n", balance, settings.use_count(), count);
}
