/* One thread loads a library while others run, and deletes its files. Each of those first meets it in another way. */
#include "../threads/common.h"
#include <dlfcn.h>
#include <fcntl.h>

static pthread_barrier_t loaded;
static void *handle;
static int (*add)(long);
static long *total;
static pthread_mutex_t *guard;

static void load(void) {
    CHECK(system("cp libbase.so libtally.so brief") == 0);
    CHECK(dlopen("libmissing.so", RTLD_NOW) == NULL && strstr(dlerror(), "libmissing.so"));
    CHECK((handle = dlopen("libtally.so", RTLD_LAZY | RTLD_GLOBAL))); /* By way of this program's RUNPATH. */
    CHECK(system("rm -r brief") == 0);
    add = dlsym(handle, "add"), total = dlsym(handle, "total"), guard = dlsym(handle, "guard");
    CHECK(dlsym(handle, "missing") == NULL && dlerror() && dlsym(handle, "malloc") == malloc);
}

static void *count(void *number) {
    if ((long)number == 0) load();
    pthread_barrier_wait(&loaded);
    Dl_info found;
    switch ((long)number) {
    case 1: CHECK(dlsym(handle, "add") == add); break;
    case 2: CHECK(dlsym(RTLD_DEFAULT, "add") == add); break;
    case 3: CHECK(dlopen("libtally.so", RTLD_NOW) == handle && dlclose(handle) == 0); break;
    case 4: CHECK(write(open("/dev/null", O_WRONLY), total, 1) == 1); break;
    case 5: CHECK(pthread_mutex_lock(guard) == 0 && ++*total && pthread_mutex_unlock(guard) == 0); break;
    }
    for (int i = 1; i <= 10; i++) CHECK(add((long)number) == 100 + i);
    CHECK(dladdr(add, &found) && strcmp(found.dli_sname, "add") == 0);
    return NULL;
}

/* Its process starts when the folder has gone. */
static void *come_late(void *unused) {
    CHECK(add(1) == 101);
    return unused;
}

int main(void) {
    pthread_barrier_init(&loaded, NULL, TEAM);
    team(count);
    finish(start(come_late, NULL));
    CHECK(add(1) == 101);
    printf("total %ld\n", *total);
}
