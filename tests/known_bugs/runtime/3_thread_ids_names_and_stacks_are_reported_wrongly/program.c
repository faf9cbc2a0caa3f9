// With "control", each case does without the call in question.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static const char *which;
static int control;
static pthread_barrier_t barrier;
static char *place;

static int is(const char *name) { return !strcmp(which, name); }

static int has_on_its_stack(pthread_t thread, char *address) {
    pthread_attr_t attributes;
    void *start;
    size_t bytes;
    pthread_getattr_np(thread, &attributes), pthread_attr_getstack(&attributes, &start, &bytes);
    return (size_t)(address - (char *)start) < bytes;
}

static void *work(void *unused) {
    char name[16];
    if (is("name") && control) pthread_setname_np(pthread_self(), "reader");
    if (is("stack") && control) printf("%d\n", has_on_its_stack(pthread_self(), name));
    place = name;
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    if (is("name")) pthread_getname_np(pthread_self(), name, sizeof name), puts(name);
    return 0;
}

int main(int count, char **arguments) {
    which = arguments[1], control = count > 2;
    if (is("tid") && !control) printf("is the first thread: %d\n", gettid() == getpid());
    pthread_t thread;
    pthread_barrier_init(&barrier, 0, 2);
    pthread_create(&thread, 0, work, 0);
    pthread_barrier_wait(&barrier);
    if (is("name") && !control) pthread_setname_np(thread, "reader");
    if (is("stack") && !control) printf("%d\n", has_on_its_stack(thread, place));
    pthread_barrier_wait(&barrier);
    pthread_join(thread, 0);
}
