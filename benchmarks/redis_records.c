// `records` on Redis, as fast as we know how to make it: each lock is a list that holds the record
// itself. BLPOP takes both; RPUSH and WAIT, sent together, give them back and wait for the replica.
//
//   redis_records FIRST_PORT SHARDS WORKERS LOCKS SKEW SECONDS
//
// Needs Debian's redis-server and libhiredis-dev. The primaries listen on consecutive loopback ports.
#include <hiredis/hiredis.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "records.h"

enum { MAX_SHARDS = 64, SECONDS_TO_CONNECT = 1 };

static redisContext *shard[MAX_SHARDS];
static int shards;

static void connect_all(int first_port) {
    for (int i = 0; i < shards; i++) shard[i] = redisConnect("127.0.0.1", first_port + i);
}

static redisReply *next_reply(redisContext *server) {
    redisReply *reply;
    if (redisGetReply(server, (void **)&reply) == REDIS_OK && reply->type != REDIS_REPLY_ERROR) return reply;
    fprintf(stderr, "redis: %s\n", server->err ? server->errstr : reply->str);
    exit(1);
}

static Record acquire(int lock) {
    redisContext *server = shard[lock % shards];
    redisAppendCommand(server, "BLPOP lock:%d 0", lock);
    redisReply *reply = next_reply(server);
    Record record;
    memcpy(&record, reply->element[1]->str, sizeof record);
    freeReplyObject(reply);
    return record;
}

static void release(int lock, Record record) {
    redisContext *server = shard[lock % shards];
    redisAppendCommand(server, "RPUSH lock:%d %b", lock, &record, sizeof record);
    redisAppendCommand(server, "WAIT 1 0");
    freeReplyObject(next_reply(server));
    freeReplyObject(next_reply(server));
}

static void work(Popularity popularity, double start, double end, Sections *done) {
    if (now_s() < start) usleep((start - now_s()) * 1e6);
    while (now_s() < end) {
        int lock = choose_lock(popularity, drand48());
        Record record = acquire(lock);
        check_and_rewrite(lock, &record);
        release(lock, record);
        done->all++;
        done->timely += now_s() < end;
    }
}

int main(int argc, char **argv) {
    if (argc != 7 || (shards = atoi(argv[2])) < 1 || shards > MAX_SHARDS) {
        fprintf(stderr, "usage: %s FIRST_PORT SHARDS WORKERS LOCKS SKEW SECONDS\n", argv[0]);
        return 2;
    }
    int first_port = atoi(argv[1]), workers = atoi(argv[3]), locks = atoi(argv[4]);
    Popularity popularity = popularity_of(locks, atof(argv[5]));
    connect_all(first_port);
    for (int lock = 0; lock < locks; lock++) release(lock, record_of(lock, 0));

    Sections *done = mmap(NULL, workers * sizeof *done, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    double seconds = atof(argv[6]), start = now_s() + SECONDS_TO_CONNECT;
    for (int worker = 0; worker < workers; worker++) {
        if (fork()) continue;
        srand48(worker);
        connect_all(first_port);
        work(popularity, start, start + seconds, &done[worker]);
        return 0;
    }
    for (int status; wait(&status) > 0;)
        if (status) return 1;

    Sections total = {0};
    for (int worker = 0; worker < workers; worker++) {
        total.timely += done[worker].timely;
        total.all += done[worker].all;
    }
    long counted = 0;
    for (int lock = 0; lock < locks; lock++) counted += acquire(lock).count;
    return report(total, counted, seconds);
}
