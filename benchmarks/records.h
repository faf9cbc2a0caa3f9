// The `records` workload, for the programs that run it in other ways. With one lock, it is `hot`.
#pragma once

#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

// A count, and words that follow from it. All zeroes is a record that was never written.
typedef struct {
    uint64_t count, words[39];
} Record;

static Record record_of(int lock, uint64_t count) {
    Record record = {.count = count};
    uint64_t word = count * 0x9e3779b97f4a7c15 + lock;
    for (int i = 0; count && i < 39; i++) record.words[i] = word = (word ^ word >> 29) * 0xbf58476d1ce4e5b9;
    return record;
}

// The body of a critical section.
static void check_and_rewrite(int lock, Record *record) {
    Record expected = record_of(lock, record->count);
    if (memcmp(record, &expected, sizeof expected)) {
        fprintf(stderr, "record %d is torn\n", lock);
        exit(1);
    }
    *record = record_of(lock, record->count + 1);
}

// A Zipf distribution over the locks, as running sums.
typedef struct {
    int locks;
    double *sums;
} Popularity;

static Popularity popularity_of(int locks, double skew) {
    Popularity popularity = {locks, malloc(locks * sizeof(double))};
    double sum = 0;
    for (int lock = 0; lock < locks; lock++) popularity.sums[lock] = sum += pow(lock + 1, -skew);
    return popularity;
}

// `chance` is uniform, from 0 up to 1.
static int choose_lock(Popularity popularity, double chance) {
    double point = chance * popularity.sums[popularity.locks - 1];
    int low = 0, high = popularity.locks - 1;
    while (low < high) {
        int middle = (low + high) / 2;
        if (popularity.sums[middle] < point) low = middle + 1;
        else high = middle;
    }
    return low;
}

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

// Sections that ended in time, and all of them.
typedef struct {
    long timely, all;
} Sections;

// `counted` is the sum of the records' final counts. Gives the exit status.
static int report(Sections sections, long counted, double seconds) {
    bool ok = sections.all == counted;
    printf("{\"ok\":%s,\"sections_per_s\":%.0f}\n", ok ? "true" : "false", sections.timely / seconds);
    return !ok;
}
