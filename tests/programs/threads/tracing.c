/* With -DLIBRARY: counts calls of libc's functions, and has functions and a variable of its own with other names of libc's. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>

int printf(const char *, ...), dup(int), close(int);
long random(void);
double getline(double);
extern int link;
extern struct counts { int closes, locks, constructions; } counts;

#ifdef LIBRARY
struct counts counts;
int link = 7, *beyond_link = &link + 1;

__attribute__((constructor)) static void construct(void) { counts.constructions++; }

int close(int file) { return counts.closes++, ((int (*)(int))dlsym(RTLD_NEXT, "close"))(file); }

int pthread_mutex_lock(pthread_mutex_t *mutex) {
    int (*real)(pthread_mutex_t *) = dlvsym(RTLD_NEXT, "pthread_mutex_lock", "GLIBC_2.2.5");
    int result = real(mutex);
    return counts.locks++, result;
}

long random(void) { return beyond_link - &link + 3; }
double getline(double length) { return length / 2; }
#else
int usleep(unsigned);

struct shared { pthread_mutex_t mutex; long sum; };

static void *work(void *place) {
    struct shared *shared = place;
    for (int turn = 0; turn < 10; turn++) {
        pthread_mutex_lock(&shared->mutex);
        long seen = shared->sum;
        usleep(100);
        shared->sum = seen + random() + close(dup(0));
        pthread_mutex_unlock(&shared->mutex);
    }
    return 0;
}

int main(void) {
#ifdef RANK
    void *lockclock_region(const char *, unsigned long), lockclock_barrier(void);
    struct shared *shared = lockclock_region("sum", sizeof *shared);
    work(shared), lockclock_barrier();
#else
    static struct shared shared[1];
    pthread_t threads[3];
    for (int index = 0; index < 3; index++) pthread_create(&threads[index], 0, work, shared);
    for (int index = 0; index < 3; index++) pthread_join(threads[index], 0);
#endif
    printf("%ld %d %d %d %d %g %d\n", shared->sum, counts.closes, counts.locks, counts.constructions, link, getline(3),
           dlsym(RTLD_DEFAULT, "random") == random);
}
#endif
