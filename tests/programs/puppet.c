/* A rank that does as it is told, so that a test can place a fault between any two steps.
 * It connects to ./puppets, says its rank and process id, and answers each line with a number. */
#include <errno.h>
#include <lockclock.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

enum { LOCKS = 8, CELLS = 1 << 20, ACCOUNTS = 400, ACCOUNT_SPACING = 1 << 18 };

struct shared {
    pthread_mutex_t locks[LOCKS];
    pthread_cond_t cond;
    pthread_barrier_t barrier;
    long cells[CELLS];
};

/* So many, and so far apart, that every machine keeps some of their locks and some of their pages. */
struct account {
    pthread_mutex_t lock;
    long balance;
    char gap[ACCOUNT_SPACING];
};

static struct shared *shared;
static struct account *accounts;

/* Adds to every account. Gives the balance that all then have, or -1 if they differ. */
static long deposit(long amount) {
    long common = 0;
    for (int i = 0; i < ACCOUNTS; i++) {
        pthread_mutex_lock(&accounts[i].lock);
        long balance = accounts[i].balance += amount;
        pthread_mutex_unlock(&accounts[i].lock);
        common = i == 0 || balance == common ? balance : -1;
    }
    return common;
}

static long obey(const char *order, long a, long b) {
    if (!strcmp(order, "lock")) return pthread_mutex_lock(&shared->locks[a]);
    if (!strcmp(order, "trylock")) return pthread_mutex_trylock(&shared->locks[a]);
    if (!strcmp(order, "unlock")) return pthread_mutex_unlock(&shared->locks[a]);
    if (!strcmp(order, "wait")) return pthread_cond_wait(&shared->cond, &shared->locks[a]);
    if (!strcmp(order, "await")) {
        while (!shared->cells[b]) pthread_cond_wait(&shared->cond, &shared->locks[a]);
        return 0;
    }
    if (!strcmp(order, "signal")) return pthread_cond_signal(&shared->cond);
    if (!strcmp(order, "get")) return shared->cells[a];
    if (!strcmp(order, "set")) return shared->cells[a] = b, 0;
    if (!strcmp(order, "mark")) return lockclock_mark_scratch(&shared->cells[a], (b - a) * sizeof *shared->cells), 0;
    if (!strcmp(order, "deposit")) return deposit(a);
    if (!strcmp(order, "alive")) return lockclock_alive(a);
    if (!strcmp(order, "barrier")) return lockclock_barrier();
    if (!strcmp(order, "form-team")) return pthread_barrier_init(&shared->barrier, NULL, a);
    if (!strcmp(order, "meet-team")) {
        int result = pthread_barrier_wait(&shared->barrier);
        return result == PTHREAD_BARRIER_SERIAL_THREAD ? 0 : result;
    }
    return -EINVAL;
}

int main(void) {
    lockclock_handles_deaths();
    shared = lockclock_region("shared", sizeof *shared);
    accounts = lockclock_region("accounts", ACCOUNTS * sizeof *accounts);
    struct sockaddr_un address = {.sun_family = AF_UNIX, .sun_path = "puppets"};
    int line = socket(AF_UNIX, SOCK_STREAM, 0);
    if (!shared || !accounts || connect(line, (struct sockaddr *)&address, sizeof address)) {
        perror("puppet");
        return 1;
    }
    dprintf(line, "%d\n%d\n", lockclock_rank(), getpid());
    FILE *orders = fdopen(line, "r");
    for (char text[80], order[80]; fgets(text, sizeof text, orders);) {
        long a = 0, b = 0;
        sscanf(text, "%79s %ld %ld", order, &a, &b);
        dprintf(line, "%ld\n", obey(order, a, b));
    }
    return 0;
}
