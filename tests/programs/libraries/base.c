/* A library that tally.cpp needs, and so is constructed before it. */
#include <pthread.h>
#include <stdio.h>
#include <string.h>

long total = 1000;
char *motto;
pthread_mutex_t guard = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void construct(void) {
    motto = strdup("every thread counts");
    puts("base constructed");
}

__attribute__((destructor)) static void destroy(void) { printf("base destroyed at %ld\n", total); }
