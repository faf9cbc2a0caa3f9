// prog NAME PLACE STEPS: makes each step when its gate opens. Every step is synced, and leaves a mark of its own.
#include "gate.h"
#include <sys/file.h>

#define NEED(condition) ((condition) || (perror(#condition), exit(3), 0))
enum { PARTIES = 3, SHOT_BYTES = 3000, GATHER_BYTES = 1 << 20 };

// A look by way of /proc is not logged, so going back shows the gates as they are.
static const char GATE[] = "/proc/self/cwd/../gate";
static const char *me;
static char data[GATHER_BYTES];

static char *named(const char *kind, int number) {
    char *name;
    NEED(asprintf(&name, "%s.%s.%d", kind, me, number) > 0);
    return name;
}

static void put(const char *name, int flags, const char *mark) {
    int file = open(name, O_WRONLY | O_CREAT | flags, 0600);
    NEED(dprintf(file, "%s\n", mark) > 0 && !fsync(file) && !close(file));
}

static void step(char kind, int place, int number) {
    char *mark = named("mark", number), task[32];
    int file, lock, sums[PARTIES + 1] = {0};
    switch (kind) {
    case 'l':
        lock = open("stack.lock", O_RDWR | O_CREAT, 0600);
        NEED(!flock(lock, LOCK_EX) && pread(file = open("stack", O_RDWR | O_CREAT, 0600), sums, sizeof sums, 0) >= 0);
        sums[place] += 1 << number, sums[PARTIES] += 1;
        NEED(pwrite(file, sums, sizeof sums, 0) == sizeof sums && !fsync(file) && !close(file) && !close(lock));
        break;
    case 'a':
        put("table", O_APPEND, mark);
        break;
    case 'o':
        memset(data, *me, SHOT_BYTES);
        file = open("shots", O_WRONLY | O_CREAT, 0600);
        NEED(pwrite(file, data, SHOT_BYTES, (number * PARTIES + place) * SHOT_BYTES) == SHOT_BYTES && !fsync(file) && !close(file));
        break;
    case 'r':
        put(named("draft", number), O_TRUNC, mark);
        NEED(!rename(named("draft", number), "latest"));
        break;
    case 'c':
        for (int next = 0; sprintf(task, "task.%d", next), (file = open(task, O_WRONLY | O_CREAT | O_EXCL, 0600)) < 0; next++) NEED(errno == EEXIST);
        NEED(dprintf(file, "%s\n", mark) > 0 && !fsync(file) && !close(file));
        break;
    case 'p':
        NEED(read(file = open(named("gather", number), O_RDONLY), data, GATHER_BYTES) == GATHER_BYTES && !close(file));
        put(named("packed", number), O_TRUNC, mark);
        NEED(!unlink(named("gather", number)));
    }
}

int main(int argc, char **argv) {
    me = argv[1];
    for (int number = 0; argv[3][number]; number++) {
        gate(named(GATE, number));
        step(argv[3][number], atoi(argv[2]), number);
    }
    gate(named(GATE, strlen(argv[3])));
}
