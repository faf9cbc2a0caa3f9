/* Each section changes one word of a full record, under that record's mutex. Thirteen records share a page. */
#include "common.h"

int main(void) {
    enum { RECORDS = 2000, SECTIONS = 4000 };
    struct { pthread_mutex_t mutex; long words[35]; } *records = lockclock_region("records", RECORDS * sizeof *records);
    for (int index = 0; index < RECORDS && !lockclock_rank(); index++) memset(records[index].words, 1, sizeof records->words);
    lockclock_barrier();
    srand(1 + lockclock_rank());
    for (int section = 0; section < SECTIONS; section++) {
        int index = rand() % RECORDS;
        LOCK(&records[index].mutex), records[index].words[0]++, UNLOCK(&records[index].mutex);
    }
    ANSWER(1, "all sections are done");
}
