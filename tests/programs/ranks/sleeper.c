/* Rank 0 sleeps while the others rewrite one record, and counts what it costs to catch up. */
#include "check.h"
#include <stddef.h>
#include <sys/socket.h>
#include <sys/un.h>

enum { WORDS = 40 };

/* What all nodes have sent so far for `purpose`, by the job's own status. */
static long sent_for(const char *purpose) {
    static char status[MEGABYTE];
    struct sockaddr_un address = {AF_UNIX};
    int length = sprintf(address.sun_path + 1, "%s", getenv("LOCKCLOCK_STATUS"));
    int fd = socket(AF_UNIX, SOCK_STREAM, 0);
    OK(connect(fd, (struct sockaddr *)&address, offsetof(struct sockaddr_un, sun_path) + 1 + length));
    FILE *stream = fdopen(fd, "r");
    status[fread(status, 1, sizeof status - 1, stream)] = 0;
    OK(fclose(stream));
    char *found = strstr(strstr(status, "\"bytes_by_purpose\""), purpose);
    CHECK(found);
    return atol(strchr(found, ':') + 1);
}

static long brought(void) { return sent_for("\"grants\"") + sent_for("\"fetches\""); }

/* Each other rank makes `size` sections, and then says so by a file, since a barrier would bring the bytes. */
static void catches_up_with_one_record(void) {
    struct { pthread_mutex_t mutex; uint64_t words[WORDS]; } *record = region("record", sizeof *record);
    const uint64_t every_byte = 0x0101010101010101;
    char sign[32];
    EQUAL(record->words[0], 0);
    BARRIER();
    if (rank == 0) {
        for (int other = 1; other < ranks; other++) {
            sprintf(sign, "done-%d", other);
            while (unlink(sign)) usleep(10000);
        }
        long before = brought();
        OK(pthread_mutex_lock(&record->mutex));
        for (int i = 0; i < WORDS; i++) EQUAL(record->words[i], size * (ranks - 1) * every_byte);
        long cost = brought() - before;
        OK(pthread_mutex_unlock(&record->mutex));
        fprintf(stderr, "%ld sections behind, caught up with %ld bytes\n", size * (ranks - 1), cost);
        CHECK(cost >= (long)sizeof record->words / 2 && cost <= 3 * (long)sizeof record->words);
        OK(fclose(fopen("awake", "w")));
    } else {
        for (long section = 0; section < size; section++) {
            OK(pthread_mutex_lock(&record->mutex));
            for (int i = 0; i < WORDS; i++) record->words[i] += every_byte;
            OK(pthread_mutex_unlock(&record->mutex));
        }
        sprintf(sign, "done-%d", rank);
        OK(fclose(fopen(sign, "w")));
        while (access("awake", F_OK)) usleep(10000);
    }
}

MAIN(CASE(catches_up_with_one_record))
