/* The data of the ledger client, and the checks that a worker can make of it alone.
 *
 * An account is spread over three places, so that a section always spans pages: a head, packed among the
 * heads of other locks; a body of odd size, whose every byte follows from the head; and a tally of each
 * worker's writes. Checks return what is wrong, starting with the promise's number, or NULL.
 */
#include <pthread.h>
#include <stdint.h>

enum { ACCOUNTS = 4096, RECORDED = 64, BODY = 301, MAX_WORKERS = 1024 };

struct __attribute__((packed)) head {
    uint32_t version, section; /* `section` counts the writer's recorded sections */
    uint16_t writer;
    int32_t balance;
    uint8_t odd;
};

struct bank {
    pthread_mutex_t locks[ACCOUNTS];
    struct head heads[ACCOUNTS];
    uint8_t bodies[ACCOUNTS][BODY];
    uint32_t tallies[ACCOUNTS][MAX_WORKERS];
};

static uint8_t body_byte(struct head head, int account, int at) {
    uint32_t seed = head.version * 2654435761u + head.writer * 40503u + head.section * 97u + head.balance;
    return head.version ? ((seed + account) * (2 * at + 1)) >> 13 : 0;
}

static void write_body(struct bank *bank, int account, int from, int to) {
    struct head head = bank->heads[account];
    for (int at = from; at < to; at++) bank->bodies[account][at] = body_byte(head, account, at);
}

static const char *check_account(struct bank *bank, int account, int worker, uint32_t own_writes) {
    struct head head = bank->heads[account];
    if (head.odd != (uint8_t)head.version) return "2 the head is torn";
    for (int at = 0; at < BODY; at++)
        if (bank->bodies[account][at] != body_byte(head, account, at)) return "2 the body is not the head's";
    if (bank->tallies[account][worker] != own_writes) return "1 the tally is not what this worker saved";
    return NULL;
}

static const char *check_tallies(struct bank *bank, int account) {
    uint32_t writes = 0;
    for (int worker = 0; worker < MAX_WORKERS; worker++) writes += bank->tallies[account][worker];
    return writes == bank->heads[account].version ? NULL : "2 the tallies do not add up to the version";
}
