/* A thread writes just before and just after constant strings in a section, and waits there for a helper that reads only those.
   They begin at many offsets, also in the last bytes of a page. */
#include "common.h"
#include <semaphore.h>
#include <wchar.h>

enum { PAGE = 4096, TEXTS = 8 };

static const struct {
    int start, length;
} places[TEXTS] = {{64, 5}, {301, 1}, {555, 31}, {1003, 70}, {1500, 300}, {PAGE - 9, 6}, {2 * PAGE - 3, 12}, {3 * PAGE - 40, 37}};
static char pages[4 * PAGE] __attribute__((aligned(PAGE))), copy[PAGE] __attribute__((aligned(PAGE)));
static struct {
    wchar_t name[4];
    volatile int visits;
} wide __attribute__((aligned(PAGE))) = {L"abc"};
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static sem_t asked, answered;

static void *hold(void *unused) {
    pthread_mutex_lock(&mutex);
    for (int i = 0; i < TEXTS; i++) {
        memset(pages + places[i].start - 2, 'z', 2);
        memset(pages + places[i].start + places[i].length + 1, 'z', 2);
    }
    wide.visits = L'z';
    sem_post(&asked), sem_wait(&answered);
    pthread_mutex_unlock(&mutex);
    return unused;
}

static long place(const char *found, const char *text) { return found ? found - text : -1; }

static void *help(void *unused) {
    static char *volatile set = "cz", *volatile pair = "cd", *volatile upper = "ABCDE";
    sem_wait(&asked);
    for (int i = 0; i < TEXTS; i++) {
        char *volatile text = pages + places[i].start, own[PAGE];
        volatile size_t length = places[i].length;
        printf("%zu %zu %zu %zu ", strlen(text), strnlen(text, length - 1), strspn(text, "abz"), strcspn(text, set));
        printf("%ld %ld %ld ", place(strstr(text, pair), text), place(strpbrk(text, set), text), place(strrchr(text, 'a'), text));
        printf("%ld %ld ", place(memchr(text, 'z', length), text), place(memrchr(text, 'z', length), text));
        printf("%ld %ld ", place(strchr(text, 'z'), text), place(rawmemchr(text, 0), text));
        printf("%td ", stpcpy(own, text) - own);
        printf("%d %d %d ", strcmp(own, text), strncmp(text, own, length + 9), memcmp(text, own, length));
        printf("%d %d ", strcasecmp(text, upper) > 0, strncasecmp(upper, text, length) < 0);
        printf("%s ", strcat(strncpy(copy, text, 400), text));
        printf("%s %.3s\n", text, text);
    }
    wchar_t *volatile name = wide.name;
    printf("%zu %d %d\n", wcslen(name), !wcschr(name, L'z'), wcscmp(name, L"abc"));
    sem_post(&answered);
    return unused;
}

int main(void) {
    handle_deaths();
    for (int i = 0; i < TEXTS; i++)
        for (int j = 0; j < places[i].length; j++) pages[places[i].start + j] = 'a' + j % 7;
    sem_init(&asked, 0, 0), sem_init(&answered, 0, 0);
    pthread_t holder = start(hold, NULL), helper = start(help, NULL);
    finish(holder);
    finish(helper);
    return 0;
}
