/* Threads that make, extend, rename and remove each other's new files as fast as they can, so that any fault finds some unlogged.
 *
 *     litter bins=12 deeds=ccxtaowrrmudv
 *
 * Each bin is a directory with a mutex, under which memory says what it holds. Every visit compares the two. The deeds are to
 * create (c), to create exclusively (x) or by renaming a temporary file (t), to append (a), to overwrite (o), to shorten (w), to
 * rename within the bin (r) or into another (m), to unlink (u), to remove the directory and make it again (d), and to rename it (v).
 */
#include "client.h"
#include <dirent.h>

enum { MOST = 64, MOST_BINS = 256, SLOTS = 6, LONGEST = 8 };

#ifndef BOASTFUL
#define BOASTFUL 0
#endif

#define MUST(me, call) REQUIRE(me, (call) >= 0, "files line %d: error %d", __LINE__, errno)

struct file {
    int words; /* 0 if there is none */
    uint64_t contents[LONGEST];
};

static struct bin {
    _Alignas(PAGE) pthread_mutex_t lock;
    int moves;
    struct file files[SLOTS];
} bins[MOST_BINS];

static int bin_count;
static const char *deeds;

struct path {
    char text[LINE];
};

static struct path folder_of(struct bin *bin) {
    struct path path;
    snprintf(path.text, LINE, "%s/%ld-%d.bin", setting("folder", "."), bin - bins, bin->moves % 3);
    return path;
}

static struct path path_of(struct bin *bin, int slot) {
    struct path path = folder_of(bin);
    sprintf(strchr(path.text, 0), slot < SLOTS ? "/%d" : "/XXXXXX", slot);
    return path;
}

static void compare(struct worker *me, struct bin *bin) {
    DIR *listing = opendir(folder_of(bin).text);
    int surplus = 0;
    REQUIRE(me, listing, "files %s cannot be listed: error %d", folder_of(bin).text, errno);
    for (struct dirent *entry; (entry = readdir(listing));) surplus += strcmp(entry->d_name, ".") && strcmp(entry->d_name, "..");
    closedir(listing);
    for (int slot = 0; slot < SLOTS; slot++) {
        struct file *wanted = &bin->files[slot];
        uint64_t seen[LONGEST + 1];
        int file = open(path_of(bin, slot).text, O_RDONLY), bytes = file < 0 ? -1 : read(file, seen, sizeof seen);
        REQUIRE(me, wanted->words ? bytes == 8 * wanted->words && !memcmp(seen, wanted->contents, bytes) : file < 0,
                "files %s has %d bytes, and not its %d words", path_of(bin, slot).text, bytes, wanted->words);
        if (file >= 0) close(file), surplus--;
    }
    REQUIRE(me, !surplus, "files %s lists %d entries too many", folder_of(bin).text, surplus);
}

static void put(struct worker *me, int descriptor, struct file *file, int at) {
    file->contents[at] = mix(me->id + 1, ++me->random);
    file->words += at == file->words;
    MUST(me, descriptor);
    MUST(me, write(descriptor, &file->contents[at], 8) - 8);
    MUST(me, close(descriptor));
}

static void move(struct worker *me, struct bin *from, int slot, struct bin *to, int target) {
    struct file file = from->files[slot];
    MUST(me, rename(path_of(from, slot).text, path_of(to, target).text));
    from->files[slot].words = 0, to->files[target] = file;
}

static void renew(struct worker *me, struct bin *bin) {
    for (int slot = 0; slot < SLOTS; bin->files[slot++].words = 0)
        if (bin->files[slot].words) MUST(me, unlink(path_of(bin, slot).text));
    MUST(me, rmdir(folder_of(bin).text));
    MUST(me, mkdir(folder_of(bin).text, 0700));
}

static void change(struct worker *me, char deed, struct bin *bin, struct bin *other) {
    int slot = draw(me, SLOTS);
    struct file *file = &bin->files[slot];
    struct path path = path_of(bin, slot), temporary = path_of(bin, SLOTS), folder = folder_of(bin);
    if (strchr("aowrmu", deed) && !file->words) deed = 'c';
    if ((deed == 'x' && file->words) || (deed == 'a' && file->words == LONGEST)) deed = 'u';
    if (strchr("ctu", deed)) file->words = 0;
    switch (deed) {
    case 'c': put(me, open(path.text, O_WRONLY | O_CREAT | O_TRUNC, 0600), file, 0); break;
    case 'x': put(me, open(path.text, O_WRONLY | O_CREAT | O_EXCL, 0600), file, 0); break;
    case 't': put(me, mkstemp(temporary.text), file, 0); MUST(me, rename(temporary.text, path.text)); break;
    case 'a': put(me, open(path.text, O_WRONLY | O_APPEND), file, file->words); break;
    case 'o': put(me, open(path.text, O_WRONLY), file, 0); break;
    case 'w': MUST(me, truncate(path.text, 8 * (file->words = 1))); break;
    case 'r':
    case 'm': move(me, bin, slot, other, draw(me, SLOTS)); break;
    case 'u': MUST(me, BOASTFUL ? 0 : unlink(path.text)); break;
    case 'd': renew(me, bin); break;
    case 'v': bin->moves++; MUST(me, rename(folder.text, folder_of(bin).text));
    }
}

static void *work(void *index) {
    struct worker me = enrol((intptr_t)index);
    long turns = 0;
    for (; !tick(&me); turns++) {
        char deed = deeds[draw(&me, strlen(deeds))];
        struct bin *bin = &bins[draw(&me, bin_count)], *other = deed == 'm' ? &bins[draw(&me, bin_count)] : bin;
        acquire(&me, &(bin < other ? bin : other)->lock);
        if (bin != other) acquire(&me, &(bin < other ? other : bin)->lock);
        compare(&me, bin);
        for (int times = 1 + draw(&me, 4); times--;) change(&me, deed, bin, other);
        if (bin != other) release(&me, &other->lock);
        release(&me, &bin->lock);
    }
    record(&me, "K bin_visits %ld\nK audits 1\nE\n", turns);
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t threads[MOST];
    (void)count, configure(arguments);
    bin_count = atoi(setting("bins", "12")), deeds = setting("deeds", "ccxtaowrrmudv");
    if (workers > MOST || bin_count > MOST_BINS) return fputs("too many threads or bins\n", stderr), 2;
    for (int at = 0; at < bin_count; at++)
        if (mkdir(folder_of(&bins[at]).text, 0700)) return perror(folder_of(&bins[at]).text), 2;
    for (intptr_t index = 1; index < workers; index++)
        if (pthread_create(&threads[index], NULL, work, (void *)index)) return 2;
    work(0);
    for (int index = 1; index < workers; index++) pthread_join(threads[index], NULL);
}
