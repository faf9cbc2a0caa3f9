/* Usage: wavefields MEGABYTES NAME. Takes two scratch regions of that size, and then a lasting one of that name. All must be zeroed.
 * It writes to them with and without a lock, and prints how often it has run. */
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    size_t bytes = (size_t)atol(argv[1]) << 20;
    char *fields[] = {lockclock_scratch("source", bytes), lockclock_scratch("receiver", bytes)};
    struct { pthread_mutex_t mutex; long runs; } *survey = lockclock_region("survey", sizeof *survey);
    char *result = lockclock_region(argv[2], 1);
    if (!fields[0] || !fields[1] || !survey || !result) return perror("no region"), 3;
    long sum = *result;
    pthread_mutex_lock(&survey->mutex);
    for (size_t at = 0; at < bytes; at += 1 << 20) sum += fields[0][at]++ + fields[1][at]++;
    long runs = ++survey->runs;
    *result = 1;
    pthread_mutex_unlock(&survey->mutex);
    for (size_t at = 8192; at < bytes; at += 1 << 20) sum += fields[0][at]++ + fields[1][at]++;
    lockclock_barrier();
    printf("%ld\n", runs);
    return sum != 0;
}
