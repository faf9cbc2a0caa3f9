// Ranks whose sections each change one word of a full record, under that record's mutex. Thirteen records share a page.
#include <lockclock.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>

int main(void) {
    enum { RECORDS = 2000, SECTIONS = 4000 };
    struct { pthread_mutex_t mutex; long words[35]; } *records = lockclock_region("records", RECORDS * sizeof *records);
    for (int index = 0; index < RECORDS && !lockclock_rank(); index++) memset(records[index].words, 1, sizeof records->words);
    lockclock_barrier();
    srand(1 + lockclock_rank());
    for (int section = 0; section < SECTIONS; section++) {
        int index = rand() % RECORDS;
        pthread_mutex_lock(&records[index].mutex), records[index].words[0]++, pthread_mutex_unlock(&records[index].mutex);
    }
}
