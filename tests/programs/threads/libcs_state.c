/* What libc keeps for a process is the same to all its threads. The argument names one story. */
#include "common.h"
#include <ctype.h>
#include <dirent.h>
#include <execinfo.h>
#include <grp.h>
#include <iconv.h>
#include <langinfo.h>
#include <libintl.h>
#include <linux/futex.h>
#include <locale.h>
#include <omp.h>
#include <printf.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <wctype.h>
#include <wordexp.h>

static pthread_barrier_t barrier;

static void apart(void *(*work)(void *), void *argument) { finish(start(work, argument)); }
static void *nothing(void *unused) { return unused; }

/* Any user may make these calls. Each has the runtime's threads read its orders, just after the stack has changed hands. */
static void *keep_ids(void *unused) {
    for (int i = 0; i < 20; i++) {
        apart(nothing, NULL);
        CHECK(setgid(getgid()) == 0 && seteuid(geteuid()) == 0 && setresuid(-1, -1, -1) == 0);
        printf("%d", setgroups(1, (gid_t[]){getgid()}));
    }
    return unused;
}

static void ids(void) { keep_ids(NULL), apart(keep_ids, NULL); }

static long (*generator)(void);

static void *draw(void *number) {
    long sum = 0;
    pthread_barrier_wait(&barrier);
    for (long i = 0; i < 7001 + 2997 * (long)number; i++) sum += generator();
    return (void *)sum;
}

static void draw_at_once(void) {
    pthread_t other = start(draw, (void *)1);
    long sum = (long)draw(NULL) + (long)finish(other);
    printf("%ld, and then %ld\n", sum, generator());
}

static void draws(void) {
    static char rooms[3][256];
    generator = random, draw_at_once();
    initstate(5, rooms[0], 8), draw_at_once();
    initstate(6, rooms[1], 32), draw_at_once();
    initstate(7, rooms[2], 256), draw_at_once();
    setstate(rooms[1]), draw_at_once();
    unsigned short kept[3];
    for (int i = 0; i < 300; i++) random(), lrand48();
    setstate(rooms[2]), setstate(rooms[1]);
    memcpy(kept, seed48((unsigned short[3]){1}), sizeof kept), seed48(kept);
    printf("%ld %ld\n", random(), lrand48());
}

static ucontext_t coroutine, scheduler;
static jmp_buf inside, outside;

static __attribute__((noinline)) void step(void) {
    char text[32];
    snprintf(text, sizeof text, "step %d", 1);
    swapcontext(&coroutine, &scheduler);
    puts(text);
}

static void body(void) {
    step();
    if (!_setjmp(inside)) swapcontext(&coroutine, &scheduler);
    puts("jumped in");
    _longjmp(outside, 1);
}

static void *resume(void *unused) { return swapcontext(&scheduler, &coroutine), unused; }

static void *jump(void *unused) {
    if (!_setjmp(outside)) _longjmp(inside, 1);
    pthread_exit(NULL);
}

static void coroutines(void) {
    getcontext(&coroutine);
    coroutine.uc_stack = (stack_t){malloc(1 << 18), 0, 1 << 18};
    makecontext(&coroutine, body, 0);
    resume(NULL), apart(resume, NULL), apart(jump, NULL);
    CHECK(system("test -z \"$LOCKCLOCK_POINTER_GUARD\"") == 0);
}

static void *show_and_free(void *text) { return puts(text), free(text), NULL; }
static void *show(void *text) { return puts(text), NULL; }
static void *show_words(void *words) { return puts(((wordexp_t *)words)->we_wordv[1]), wordfree(words), NULL; }
static void *check_symbols(void *names) { return printf("%d\n", strlen(*(char **)names) > 0), free(names), NULL; }

static void *read_on(void *folder) {
    struct dirent *entry = readdir(folder);
    apart(show, entry->d_name);
    return NULL;
}

static void results(void) {
    char *texts[8], letters[8];
    size_t size;
    int number, place;
    FILE *stream = open_memstream(texts, &size);
    for (int i = 0; i < 20000; i++) fputs("text", stream);
    CHECK(fclose(stream) == 0);
    apart(show_and_free, texts[0]);

    const char *format = "%d %*s %% %n%2[]%m] %ms %m[a-z] %ms %ms %ms";
    CHECK(sscanf("1 no % m] a b c d", format, &number, &place, letters, texts, texts + 1, texts + 2, texts + 3, NULL) == 6);
    CHECK(sscanf("e f", "%2$ms %1$ms", texts + 4, texts + 5) == 2);
    CHECK((stream = tmpfile()) && fputs("g", stream) >= 0 && fseek(stream, 0, SEEK_SET) == 0);
    CHECK(fscanf(stream, "%ms", texts + 6) == 1);
    for (int i = 0; i < 7; i++) apart(show_and_free, texts[i]);

    wordexp_t words;
    CHECK(wordexp("one 'two three'", &words, 0) == 0);
    apart(show_words, &words);
    apart(check_symbols, backtrace_symbols((void *[]){results}, 1));

    DIR *folder = opendir("/");
    char *first = readdir(folder)->d_name, *second = readdir(folder)->d_name;
    apart(show, first), apart(show, second), apart(read_on, folder);
    CHECK(closedir(folder) == 0);
}

/* Only the first conversion writes a byte order mark. */
static void *convert(void *converter) {
    enum { LETTERS = 700000 };
    char *input = malloc(2 * LETTERS + 1), *output = malloc(2 * LETTERS + 2), *from = input, *to = output;
    size_t left = 2 * LETTERS + 1, room = 2 * LETTERS + 2;
    input[0] = 'a';
    for (int i = 0; i < LETTERS; i++) memcpy(input + 1 + 2 * i, "\xc3\xa9", 2);
    long result = iconv(converter, &from, &left, &to, &room);
    printf("%ld %d, %zu left, room for %zu, %x\n", result, result ? errno : 0, left, room, output[0]);
    return NULL;
}

static void *close_converter(void *converter) { return printf("%d\n", iconv_close(converter)), NULL; }

static void conversions(void) {
    iconv_t converter = iconv_open("UTF-16", "UTF-8");
    CHECK(converter != (iconv_t)-1);
    apart(convert, converter), apart(convert, converter), convert(converter), apart(close_converter, converter);
}

static wctype_t letters;
static const char *code_set;

static void *make_locale(void *unused) {
    locale_t locale = newlocale(LC_CTYPE_MASK, "C.UTF-8", 0);
    letters = wctype_l("alpha", locale), code_set = nl_langinfo_l(CODESET, locale);
    return locale;
}

static void *use_locale(void *locale) {
    printf("%s %d %d\n", code_set, !!iswctype_l(0xE9, letters, locale), !!isalpha_l('a', (locale_t)locale));
    locale_t wider = newlocale(LC_COLLATE_MASK, "C.UTF-8", duplocale(locale));
    CHECK(!newlocale(LC_TIME_MASK, "missing", wider));
    uselocale(wider);
    printf("%zu %x\n", mbstowcs(NULL, "caf\xc3\xa9", 0), towupper(0xE9));
    uselocale(LC_GLOBAL_LOCALE), freelocale(wider);
    return NULL;
}

static void locales(void) {
    locale_t locale = finish(start(make_locale, NULL));
    apart(use_locale, locale), use_locale(locale), freelocale(locale);
}

static int print_pair(FILE *to, const struct printf_info *how, const void *const *values) {
    const int *pair = *(int *const *)values[0];
    return fprintf(to, "(%d, %d)", pair[0], pair[1]);
}

static int takes_pointer(const struct printf_info *how, size_t room, int *types, int *sizes) {
    if (room) *types = PA_POINTER;
    return 1;
}

static void *rely_on_them(void *format) {
    printf(format, (int[]){1, 2}, textdomain(NULL), bindtextdomain("solver", NULL));
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    puts(textdomain(NULL));
    textdomain("last"), getopt(3, (char *[]){"program", "-a", "value", NULL}, "a:");
    return NULL;
}

static void registrations(void) {
    CHECK(register_printf_specifier('V', print_pair, takes_pointer) == 0);
    CHECK(textdomain("solver") && bindtextdomain("solver", "/messages"));
    pthread_t thread = start(rely_on_them, "%V %s %s\n");
    pthread_barrier_wait(&barrier), textdomain("later"), pthread_barrier_wait(&barrier);
    finish(thread);
    printf("%s %d %s\n", textdomain(NULL), optind, optarg);
}

static pthread_mutex_t pool = PTHREAD_MUTEX_INITIALIZER;
static int forks, is_child;

static void before_fork(void) { pthread_mutex_lock(&pool), forks++; }
static void in_parent(void) { pthread_mutex_unlock(&pool); }
static void in_child(void) { is_child = 1, pthread_mutex_unlock(&pool); }

static void *run_children(void *unused) {
    int status;
    pid_t child = fork();
    if (child == 0) _exit(execl(is_child ? "/bin/true" : "/bin/false", "child", NULL));
    CHECK(waitpid(child, &status, 0) == child && status == 0);
    if ((child = vfork()) == 0) _exit(execl("/bin/true", "child", NULL));
    CHECK(waitpid(child, &status, 0) == child && status == 0);
    return NULL;
}

static void fork_handlers(void) {
    CHECK(pthread_atfork(before_fork, in_parent, in_child) == 0);
    run_children(NULL), team(run_children);
    printf("%d forks\n", forks);
}

static pthread_once_t once;
static int initialisations;

static void initialise(void) { initialisations++; }

static void childs_state(void) {
    pthread_key_t *key = malloc(sizeof *key);
    char words[] = "one two", text[100];
    apart(nothing, NULL), pthread_once(&once, initialise), strtok(words, " ");
    CHECK(pthread_key_create(key, NULL) == 0 && pthread_setspecific(*key, "mine") == 0);
    for (int i = 0; i < 10; i++) rand();
    if (fork() == 0) {
        const char *before = pthread_getspecific(*key);
        pthread_setspecific(*key, "changed"), pthread_once(&once, initialise);
        snprintf(text, sizeof text, "%s %s %d %s %d", before, (char *)pthread_getspecific(*key), rand(), strtok(NULL, " "), initialisations);
        _exit(execlp("echo", "echo", text, NULL));
    }
    wait(NULL), printf("%s %d\n", (char *)pthread_getspecific(*key), rand());
}

static int words[2][16];

static void *sleep_on_word(void *unused) {
    for (;;) syscall(SYS_futex, words[0], FUTEX_WAIT_PRIVATE, 0, NULL);
    return unused;
}

static void futex_wakes(void) {
    CHECK(syscall(SYS_futex, words[0], FUTEX_WAKE_PRIVATE, 1) == 0);
    start(sleep_on_word, NULL), start(sleep_on_word, NULL);
    while (syscall(SYS_futex, words[0], FUTEX_WAKE_PRIVATE, 5) < 2) usleep(50000);
    long woken;
    while ((woken = syscall(SYS_futex, words[0], FUTEX_WAKE_PRIVATE, 1)) == 0) usleep(50000);
    CHECK(woken == 1);
    CHECK(syscall(SYS_futex, words[1], FUTEX_WAKE_PRIVATE, 1) == 0);
}

static void take_word(long index) {
    while (__atomic_exchange_n(words[index], 1, __ATOMIC_ACQUIRE)) syscall(SYS_futex, words[index], FUTEX_WAIT_PRIVATE, 1, NULL);
}

static void *cross(void *first) { return take_word((long)first), pthread_barrier_wait(&barrier), take_word(!first), NULL; }

static void futex_deadlock(void) { start(cross, NULL), cross((void *)1); }

static void *use_memory(void *unused) { return memset(malloc(10 << 20), 1, 10 << 20); }

static void memory_limit(void) {
    CHECK(setrlimit(RLIMIT_AS, &(struct rlimit){2L << 30, 2L << 30}) == 0);
    apart(use_memory, NULL);
}

// As libc ends a thread of the runtime's that begins just after the limit is set.
static void exhaustion(void) {
    CHECK(setrlimit(RLIMIT_AS, &(struct rlimit){1L << 46, 1L << 46}) == 0);
    errno = ENOMEM;
    abort();
}

static char *place;
static volatile sig_atomic_t signals;

static void count_signal(int signal) { signals++; }

static void *be_asked_about(void *unused) {
    char name[16];
    place = name;
    CHECK(gettid() != getpid() && tgkill(getpid(), getpid(), SIGUSR2) == 0);
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    CHECK(pthread_getname_np(pthread_self(), name, sizeof name) == 0);
    return puts(name), unused;
}

static void identities(void) {
    pthread_attr_t attributes;
    sigset_t other;
    timer_t timer;
    void *bottom;
    size_t bytes;
    int taken;
    CHECK(gettid() == getpid() && syscall(SYS_gettid) == getpid() && signal(SIGUSR1, count_signal) != SIG_ERR);
    CHECK(tgkill(getpid(), gettid(), SIGUSR1) == 0 && raise(SIGUSR1) == 0 && signals == 2);
    CHECK(sigemptyset(&other) == 0 && sigaddset(&other, SIGUSR2) == 0 && pthread_sigmask(SIG_BLOCK, &other, NULL) == 0);
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR2, ._sigev_un._tid = gettid()};
    CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
    CHECK(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL) == 0 && sigwait(&other, &taken) == 0);

    pthread_t thread = start(be_asked_about, NULL);
    CHECK(pthread_setname_np(thread, "reader") == 0 && pthread_setname_np(thread, "sixteen letters!") == ERANGE);
    pthread_barrier_wait(&barrier);
    CHECK(sigwait(&other, &taken) == 0 && pthread_getattr_np(thread, &attributes) == 0);
    CHECK(pthread_attr_getstack(&attributes, &bottom, &bytes) == 0 && (size_t)(place - (char *)bottom) < bytes);
    pthread_barrier_wait(&barrier), finish(thread);
}

static void affinity(void) {
    char texts[3][64];
#pragma omp parallel num_threads(3)
    omp_capture_affinity(texts[omp_get_thread_num()], sizeof *texts, "%n of %{num_threads}, %%n %0.3L|%.3a|%3n|");
    for (int i = 0; i < 3; i++) puts(texts[i]);
}

int main(int count, char **arguments) {
#define STORY(name) (!strcmp(arguments[1], #name) ? name() : (void)0)
    CHECK(count == 2 && pthread_barrier_init(&barrier, NULL, 2) == 0);
    STORY(ids), STORY(draws), STORY(coroutines), STORY(results), STORY(conversions), STORY(locales);
    STORY(registrations), STORY(fork_handlers), STORY(affinity), STORY(childs_state), STORY(futex_wakes);
    STORY(futex_deadlock), STORY(memory_limit), STORY(exhaustion), STORY(identities);
}
