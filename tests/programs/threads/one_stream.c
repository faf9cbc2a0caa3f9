/* A stream has one state, whichever thread uses it, and every write has its true result. The input has the numbers to 1000. */
#include "stories.h"
#include <dirent.h>
#include <sys/file.h>
#include <wchar.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t barrier;
static pthread_t main_thread;
static FILE *file;
static DIR *folder;
static int counter, descriptor, requests[2], answers[2];
static double record[2048];

static void *log_and_compute(void *unused) {
    for (int i = 0; i < 1000; i++) CHECK(fprintf(file, "%04d\n", i) == 5);
    if (is("signalled")) pthread_kill(main_thread, SIGUSR1);
    compute();
}

static void *write_record(void *unused) {
    CHECK(setvbuf(file, NULL, _IOLBF, 0) == 0 && fputs("a", file) >= 0);
    printf("fputs %d\n", fputs("line\n", file) < 0);
    printf("fwrite %zu\n", fwrite(record, sizeof record, 1, file));
    printf("fprintf %d\n", fprintf(file, "%9000d", 1) < 0);
    return unused;
}

static void *open_and_write(void *unused) {
    file = fopen("/dev/full", "w");
    CHECK(fputs("42\n", file) >= 0);
    return unused;
}

static void *flush_all(void *unused) { return printf("fflush %d\n", fflush(NULL)), unused; }

static void *print_results(void *flushes) {
    for (int i = 0; i < 100; i++) printf("result %d\n", i);
    if (flushes) fflush(stdout);
    return NULL;
}

static void *update(void *unused) {
    long header = 42;
    rewind(file);
    CHECK(fwrite(&header, sizeof header, 1, file) == 1 && fseek(file, 0, SEEK_CUR) == 0);
    CHECK(fread(record, sizeof *record, 2047, file) == 2047);
    printf("first value %g, at %ld\n", record[0], ftell(file));
    return unused;
}

static void *print_in_turn(void *first) {
    for (int index = (long)first; index < 4 * TEAM; index += TEAM) {
        for (int now = -1; now != index; usleep(500)) {
            pthread_mutex_lock(&mutex);
            now = counter;
            pthread_mutex_unlock(&mutex);
        }
        printf("%d,", index);
        if (index % 2) fflush(stdout);
        pthread_mutex_lock(&mutex);
        counter++;
        pthread_mutex_unlock(&mutex);
    }
    return NULL;
}

static void *count_lines_of_each(void *unused) {
    for (FILE *given; read(requests[0], &given, sizeof given) > 0;) {
        int count = 0;
        for (char line[100]; fgets(line, sizeof line, given);) count++;
        CHECK(write(answers[1], &count, sizeof count) == sizeof count);
    }
    return unused;
}

static void *number_lines(void *number) {
    for (int i = 0; i < 20; i++) {
        if (i % 5 || ftrylockfile(file) != 0) flockfile(file);
        fprintf(file, "line %d\n", ++counter);
        funlockfile(file);
    }
    return NULL;
}

static void *count_input(void *unused) {
    int lines = 0;
    for (int byte; (byte = getc(file)) != EOF;) lines += byte == '\n';
    printf("%d lines\n", lines);
    return unused;
}

static void *count_twice(void *unused) {
    for (int pass = 0; pass < 2; pass++) pthread_barrier_wait(&barrier), count_input(NULL), pthread_barrier_wait(&barrier);
    return unused;
}

static void *look_and_push_back(void *unused) {
    printf("at the end %d\n", feof(stdin) != 0);
    CHECK(ungetc('7', stdin) == '7');
    return unused;
}

static void *read_wide(void *unused) { return printf("%d\n", (int)getwchar()), unused; }

static void *try_and_hold(void *unused) {
    printf("ftrylockfile refused %d\n", ftrylockfile(file) != 0);
    pthread_barrier_wait(&barrier);
    flockfile(file);
    pthread_barrier_wait(&barrier);
    usleep(100000);
    fputs("first\n", file);
    funlockfile(file);
    return unused;
}

static void *read_by_name(void *unused) {
    CHECK((file = fopen("/dev/stdin", "r")));
    return count_input(unused);
}

static void *name_the_file(void *unused) {
    char path[40];
    sprintf(path, "/proc/self/fd/%d", descriptor);
    CHECK(fputs("appended\n", file = fopen(path, "a")) >= 0 && fclose(file) == 0);
    CHECK(linkat(AT_FDCWD, path, AT_FDCWD, "named", AT_SYMLINK_FOLLOW) == 0);
    return unused;
}

static void *move_and_create(void *unused) {
    struct stat status;
    umask(077);
    CHECK(fstat(openat(descriptor, "new", O_CREAT | O_WRONLY, 0666), &status) == 0);
    CHECK(mkdir("shot", 0777) == 0 && chdir("shot") == 0 && renameat(descriptor, "new", AT_FDCWD, "result") == 0);
    printf("mode %o, moved %d\n", status.st_mode & 0777, access("result", F_OK) == 0);
    return unused;
}

static void *report(void *number) {
    for (int i = 0; i < 50; i++) {
        if ((long)number % 2) fputs("begin\nend\n", stderr);
        else flockfile(stderr), fputs("begin\n", stderr), fputs("end\n", stderr), funlockfile(stderr);
    }
    return NULL;
}

static void *redirect(void *unused) {
    close(STDOUT_FILENO);
    CHECK((is("reopened") ? open("results", O_WRONLY | O_CREAT, 0644) : fileno(fopen("results", "w"))) == STDOUT_FILENO);
    puts("42");
    return unused;
}

static void *add_in_turn(void *number) {
    for (long turn = 0, value; turn < 60; turn++) {
        if (turn % TEAM == (long)number && fscanf(file, "%ld", &value) == 1) counter += value, fflush(file);
        pthread_barrier_wait(&barrier);
    }
    return NULL;
}

static void show_lock_to_a_child(void) {
    fflush(stdout);
    CHECK(system("../one_stream peek") == 0);
}

static void *lock_and_close(void *unused) {
    int own = open("locked", O_RDWR);
    printf("lockf %d\n", lockf(own, F_TLOCK, 0));
    show_lock_to_a_child();
    close(own);
    return unused;
}

static void *open_and_lock(void *unused) {
    CHECK(lockf(fileno(file = fopen("locked", "w+")), F_TLOCK, 0) == 0 && ftruncate(fileno(file), 4096) == 0);
    return unused;
}

static void *lock_and_replace(void *unused) {
    open_and_lock(NULL);
    CHECK(freopen("other", "w", file));
    return unused;
}

static void *append_records(void *unused) {
    for (int i = 0; i < 30; i++) {
        int own = open("journal", O_WRONLY | O_CREAT | O_APPEND, 0644);
        CHECK(lockf(own, F_LOCK, 0) == 0 && write(own, "record\n", 7) == 7 && close(own) == 0);
    }
    return unused;
}

static void *open_folder(void *unused) {
    CHECK((folder = fdopendir(openat(descriptor, ".", O_RDONLY))));
    return unused;
}

static void *open_many(void *number) {
    int files[100];
    pthread_mutex_lock(&mutex);
    for (int i = 0; i < 100; i++) counter += (files[i] = open("/dev/null", O_RDONLY)) < 0 || files[i] > 500;
    for (int i = 0; i < 100; i++) close(files[i]);
    pthread_mutex_unlock(&mutex);
    pthread_barrier_wait(&barrier);
    return NULL;
}

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "peek")) return printf("a child's lockf %d\n", lockf(open("locked", O_RDWR), F_TEST, 0)) < 0;
    begin(argc, argv);
    main_thread = pthread_self();
    pthread_barrier_init(&barrier, NULL, is("input") || is("held") ? 2 : TEAM);
    if (is("running")) {
        file = fopen("log", "w");
        start(log_and_compute, NULL);
        struct stat status = {0};
        for (int tries = 0; status.st_size < 5000 && tries < 3000; tries++, usleep(10000)) CHECK(!fflush(NULL) && !stat("log", &status));
    } else if (is("signalled")) {
        sigset_t wanted;
        sigemptyset(&wanted), sigaddset(&wanted, SIGUSR1), pthread_sigmask(SIG_BLOCK, &wanted, NULL);
        file = fopen("log", "w");
        start(log_and_compute, NULL);
        CHECK(sigwait(&wanted, &counter) == 0 && fclose(file) == 0);
    } else if (is("full") || is("full-ended")) {
        if (is("full")) file = fopen("/dev/full", "w");
        in_thread(is("full") ? write_record : open_and_write);
        printf("failed %d\n", fflush(file) != 0 || (is("full") && ferror(file)));
    } else if (is("full-all")) {
        open_and_write(NULL);
        in_thread(flush_all);
    } else if (is("full-output") || is("full-output-flushed")) {
        int report = dup(STDOUT_FILENO);
        CHECK(freopen("/dev/full", "w", stdout));
        finish(start(print_results, is("full-output") ? NULL : &report));
        int flushed = fflush(stdout);
        dprintf(report, "fflush %d, ferror %d\n", flushed, ferror(stdout) != 0);
    } else if (is("update")) {
        for (int i = 0; i < 2048; i++) record[i] = i;
        CHECK(fwrite(record, sizeof record, 1, file = fopen("data", "w+")) == 1);
        in_thread(update);
    } else if (is("turns")) {
        team(print_in_turn);
    } else if (is("piped")) {
        CHECK(pipe(requests) == 0 && pipe(answers) == 0);
        start(count_lines_of_each, NULL);
        for (int step = 0, count; step < 3; step++) {
            FILE *given = fopen("../input", "r");
            CHECK(write(requests[1], &given, sizeof given) > 0 && read(answers[0], &count, sizeof count) > 0);
            printf("%d lines\n", count), fclose(given);
        }
    } else if (is("locked") || is("locked-output")) {
        file = is("locked") ? fopen("log", "w") : stdout;
        team(number_lines);
    } else if (is("input")) {
        file = stdin;
        pthread_t thread = start(count_twice, NULL);
        for (int pass = 0; pass < 2; pass++) rewind(stdin), pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
        finish(thread);
        in_thread(look_and_push_back);
        printf("next %c\n", getchar());
    } else if (is("wide-input")) {
        in_thread(read_wide);
        read_wide(NULL);
    } else if (is("held")) {
        flockfile(file = fopen("log", "w"));
        pthread_t thread = start(try_and_hold, NULL);
        pthread_barrier_wait(&barrier), funlockfile(file), pthread_barrier_wait(&barrier);
        fputs("second\n", file);
        finish(thread);
    } else if (is("named-input")) {
        in_thread(read_by_name);
    } else if (is("named-descriptor")) {
        descriptor = open(".", O_TMPFILE | O_WRONLY, 0644);
        in_thread(name_the_file);
    } else if (is("moved")) {
        descriptor = open(".", O_RDONLY);
        in_thread(move_and_create);
    } else if (is("reports")) {
        dup2(STDOUT_FILENO, STDERR_FILENO);
        team(report);
    } else if (is("reopened") || is("reopened-stream")) {
        in_thread(redirect);
    } else if (is("by-lines")) {
        CHECK(setvbuf(file = fopen("../input", "r"), NULL, _IOLBF, 0) == 0);
        team(add_in_turn);
        fprintf(stdout, "sum %d\n", counter);
    } else if (is("record-locks")) {
        CHECK(lockf(open("locked", O_RDWR | O_CREAT, 0644), F_TLOCK, 0) == 0);
        in_thread(lock_and_close);
        show_lock_to_a_child();
    } else if (is("locks-mapped")) {
        for (int pass = 0; pass < 2; pass++) {
            pass ? in_thread(open_and_lock) : (void)open_and_lock(NULL);
            char *mapping = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fileno(file), 0);
            mapping[0] = 1, munmap(mapping, 4096);
            show_lock_to_a_child(), fclose(file), show_lock_to_a_child();
        }
    } else if (is("flock-mapped")) {
        for (int unlocks_first = 0; unlocks_first < 2; unlocks_first++) {
            int kept = open("locked", O_RDWR | O_CREAT, 0644), mapped = open("locked", O_RDWR);
            CHECK(ftruncate(kept, 4096) == 0 && flock(mapped, LOCK_EX) == 0);
            char *mapping = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, mapped, 0);
            CHECK(close(mapped) == 0 && lockf(kept, F_LOCK, 0) == 0);
            CHECK(!unlocks_first || lockf(kept, F_ULOCK, 0) == 0);
            printf("flock %d\n", flock(kept, LOCK_EX | LOCK_NB));
            mapping[0] = 1, munmap(mapping, 4096);
            show_lock_to_a_child();
            CHECK(unlocks_first || lockf(kept, F_ULOCK, 0) == 0);
            printf("flock %d\n", flock(kept, LOCK_EX | LOCK_NB));
            close(kept);
        }
    } else if (is("locks-replaced")) {
        in_thread(lock_and_replace);
        show_lock_to_a_child();
    } else if (is("locks-closed")) {
        team(append_records);
    } else if (is("folder")) {
        descriptor = open(".", O_RDONLY);
        in_thread(open_folder);
        while (readdir(folder)) counter++;
        printf("%d entries\n", counter);
    } else if (is("numbers")) {
        team(open_many);
        printf("%d opens failed, or gave a high number\n", counter);
    } else {
        CHECK(!"a story");
    }
    return 0;
}
