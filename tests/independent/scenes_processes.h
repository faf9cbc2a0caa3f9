/* What threads share beside memory: descriptors, streams, mapped files, signals and children. */
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>

static int new_file(const char *name, size_t bytes) {
    int file = open(name, O_RDWR | O_CREAT | O_TRUNC, 0600);
    return EXPECT(ftruncate(file, bytes), 0), file;
}

static void expect_file(const char *name, off_t at, uint8_t wanted) {
    uint8_t byte = ~wanted;
    int file = open(name, O_RDONLY);
    EXPECT(pread(file, &byte, 1, at), 1), EXPECT(byte, wanted), close(file);
}

static void map_a_file(int role, int mapper) {
    if (role == mapper) s->word[9] = new_file("mapped", 4 * PAGE);
    if (role == mapper) s->pointer = mmap(NULL, 4 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, s->word[9], 0);
    meet();
}

static void open_a_pipe(int role, int opener) {
    if (role == opener) EXPECT(pipe((int *)&s->word[8]), 0);
    meet();
}

static int pipe_end(int which) { return ((int *)&s->word[8])[which]; }

SCENE(descriptor_outlives_its_opener) {
    if (role == 1) s->word[0] = new_file("kept", 0), memset(s->bulk, 7, BULK / 4);
    if (role) return;
    pthread_join(threads[1], NULL), threads[1] = 0;
    EXPECT(write(s->word[0], s->bulk, BULK / 4), BULK / 4), EXPECT(lseek(s->word[0], 0, SEEK_SET), 0);
    EXPECT(read(s->word[0], s->bulk + BULK / 2, BULK / 2), BULK / 4), expect_bulk(s->bulk + BULK / 2, BULK / 4, 7);
    EXPECT(close(s->word[0]), 0);
}

SCENE(files_die_with_their_opener) {
    if (role == 1) s->word[0] = new_file("lost", 0), s->pointer = fopen("stream", "w+");
    meet(), bury_the_writer(role);
    if (role) return;
    EXPECT(write(s->word[0], "x", 1), -1), EXPECT(errno, EBADF);
    EXPECT(fgetc(s->pointer), EOF), EXPECT(errno, EIO);
}

SCENE(reader_is_freed_when_the_openers_machine_dies) {
    open_a_pipe(role, 1);
    if (role == 1) hear("passed0"), hear("passed2"), usleep(200000), tell("kill-1"), hear("never");
    tell(role ? "passed2" : "passed0");
    EXPECT(read(pipe_end(0), &s->word[role], 1), -1), EXPECT(errno, EBADF);
}

/* The read that it had begun must not take the byte from the living. */
SCENE(dead_reader_takes_nothing) {
    char byte;
    open_a_pipe(role, 0);
    if (role == 1) hear("passed2"), tell("reading"), EXPECT(read(pipe_end(0), &byte, 1), -2);
    if (role == 2) tell("passed2");
    if (role) return;
    hear("reading"), usleep(200000), tell("kill-1"), await_death(1), sleep(1);
    EXPECT(write(pipe_end(1), "xy", 2), 2), usleep(200000);
    EXPECT(read(pipe_end(0), &byte, 1), 1), EXPECT(byte, 'x');
}

SCENE(stream_is_unlocked_by_a_death) {
    if (role == 0) s->pointer = fopen("stream", "w");
    meet();
    if (role == 1) flockfile(s->pointer);
    bury_the_writer(role);
    EXPECT(fputc('x', s->pointer), 'x'), EXPECT(fflush(s->pointer), 0), expect_file("stream", 0, 'x');
}

SCENE(pipe_publishes) {
    open_a_pipe(role, 0);
    for (uint8_t turn = 1, told; turn <= 20; turn++) {
        if (role == turn % ROLES) memset(s->bulk, turn, 5 * PAGE), EXPECT(write(pipe_end(1), "xx", 2), 2);
        else EXPECT(read(pipe_end(0), &told, 1), 1), expect_bulk(s->bulk, 5 * PAGE, turn);
        meet();
    }
}

SCENE(signal_publishes) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGUSR1), pthread_sigmask(SIG_BLOCK, &set, NULL);
    s->word[role] = pthread_self(), meet();
    for (int turn = role, number; turn < 30; turn += ROLES) {
        if (turn) EXPECT(sigwait(&set, &number), 0), EXPECT(number, SIGUSR1);
        expect_bulk(s->bulk, 5 * PAGE, turn), memset(s->bulk, turn + 1, 5 * PAGE);
        EXPECT(pthread_kill(s->word[(role + 1) % ROLES], SIGUSR1), 0);
    }
    meet();
}

static void write_and_post(int number) { (void)number, s->bulk[s->word[0]++] = 7, sem_post((sem_t *)&s->word[8]); }

SCENE(handler_ends_a_wait) {
    if (role == 1) sem_init((sem_t *)&s->word[8], 0, 0), signal(SIGUSR1, write_and_post);
    for (int turn = 1; turn <= 20; turn++) {
        meet();
        if (role == 2) pthread_kill(threads[1], SIGUSR1), s->bulk[PAGE / 2]++;
        while (role == 1 && sem_wait((sem_t *)&s->word[8])) continue;
        meet(), EXPECT(s->word[0], turn), expect_bulk(s->bulk, turn, 7);
    }
    EXPECT(s->bulk[PAGE / 2], 20);
}

SCENE(mapping_and_file_agree) {
    map_a_file(role, 1);
    uint8_t *mapped = s->pointer;
    for (uint8_t turn = 1; turn <= 12; turn++) {
        if (role == turn % ROLES) mapped[turn] = turn;
        if (role == (turn + 1) % ROLES) EXPECT(pwrite(s->word[9], &turn, 1, PAGE + turn), 1);
        meet();
        if (role == turn / ROLES % ROLES) EXPECT(msync(mapped, 4 * PAGE, MS_SYNC), 0), expect_file("mapped", turn, turn);
        meet(), EXPECT(mapped[PAGE + turn], turn), expect_file("mapped", PAGE + turn, turn);
    }
}

/* All write back at once, again and again, and no one's older view may undo another's store. */
SCENE(mapping_is_synced_by_all) {
    map_a_file(role, 0);
    for (uint8_t turn = 1; turn <= 40; turn++) {
        UNDER(role, ((uint8_t *)s->pointer)[role] = turn);
        EXPECT(msync(s->pointer, PAGE, MS_SYNC), 0), expect_file("mapped", role, turn);
    }
    meet();
    for (int other = 0; other < ROLES; other++) expect_file("mapped", other, 40);
}

/* The same for long, with two of the roles on one node. */
SCENE(mapping_is_synced_beside_a_neighbour) {
    map_a_file(role, 0);
    for (int turn = 1; turn <= 5000; turn++) {
        UNDER(role, ((uint8_t *)s->pointer)[role] = turn);
        EXPECT(msync(s->pointer, PAGE, MS_SYNC), 0), expect_file("mapped", role, turn);
        if (turn % 500 == 0) tell("goes-on");
    }
}

/* Nothing orders the write and the `mmap`, but a barrier follows both. */
SCENE(mapping_shows_a_write_that_raced_with_it) {
    if (role == 0) close(new_file("mapped", PAGE));
    meet();
    int file = open("mapped", O_RDWR);
    for (uint8_t turn = 1; turn <= 60; turn++) {
        int mapper = turn % ROLES;
        usleep((turn * 7 + role * 13) % 5 * 2000);
        if (role == mapper) s->pointer = mmap(NULL, PAGE, PROT_READ, MAP_SHARED, file, 0);
        else EXPECT(pwrite(file, &turn, 1, role), 1);
        meet();
        for (int other = 0; other < ROLES; other++) EXPECT(other == mapper || ((uint8_t *)s->pointer)[other] == turn, 1);
        meet();
        if (role == mapper) EXPECT(munmap(s->pointer, PAGE), 0);
        meet();
    }
}

SCENE(dead_section_never_reaches_the_file) {
    map_a_file(role, 0);
    if (role == 1) UNDER(A, ((uint8_t *)s->pointer)[0] = 1);
    if (role == 1) lock(A), memset(s->pointer, 2, 2);
    bury_the_writer(role);
    if (role == 0) EXPECT(munmap(s->pointer, 4 * PAGE), 0), expect_file("mapped", 0, 1), expect_file("mapped", 1, 0);
}

/* One thread writes the command, another starts it, and the third waits for it. */
SCENE(children_belong_to_all) {
    char *arguments[] = {"sh", "-c", (char *)s->bulk, NULL};
    pid_t *child = (pid_t *)&s->word[0];
    for (int turn = 0, status; turn < 2 * ROLES; turn++) {
        int starts = role == (turn + 1) % ROLES;
        if (role == turn % ROLES) sprintf(arguments[2], "exit %d", turn + 1);
        meet();
        if (starts && turn % 2) EXPECT(posix_spawnp(child, "sh", NULL, NULL, arguments, environ), 0);
        if (starts && turn % 2 == 0 && !(status = fork())) execvp("sh", arguments), _exit(99);
        if (starts && turn % 2 == 0) *child = status;
        meet();
        if (role == (turn + 2) % ROLES) EXPECT(waitpid(*child, &status, 0), *child), EXPECT(status, (turn + 1) << 8);
    }
}

/* What a child scribbles before its exec is its own, though the threads of a node share their pages. */
SCENE(childs_writes_are_its_own) {
    for (int turn = 1, status; turn <= 6; turn++) {
        if (role == turn % ROLES) memset(s->bulk, turn, 8 * PAGE);
        meet(), expect_bulk(s->bulk, 4 * PAGE, turn);
        pid_t child = fork();
        if (!child) {
            int good = s->bulk[0] == turn && s->bulk[7 * PAGE] == turn;
            memset(s->bulk, 99, 8 * PAGE), execlp(good ? "true" : "false", "child", NULL), _exit(99);
        }
        EXPECT(waitpid(child, &status, 0), child), EXPECT(status, 0);
        meet(), expect_bulk(s->bulk, 8 * PAGE, turn), meet();
    }
}

SCENE(output_follows_the_locks) {
    for (int turn = 0; turn < 20; turn++) UNDER(A, printf("line "), printf("%lu\n", s->word[0]++));
}

/* The job must say who died, and what that means for the answer. */
SCENE(deaths_are_named) { bury_the_writer(role); }

/* In a job that does not outlive its workers these bytes may be lost, but the older ones must not come back. */
SCENE(ended_threads_machine_dies) {
    if (role == 0) memset(s->bulk, 3, BULK / 4);
    meet(), expect_bulk(s->bulk, BULK / 4, 3), meet();
    if (role == 1) memset(s->bulk, 7, BULK / 4);
    if (role) return;
    pthread_join(threads[1], NULL), threads[1] = 0, tell("kill-1"), hear("did-kill-1");
    expect_bulk(s->bulk, BULK / 4, 7);
}

/* If those bytes are lost, the job must stop before anyone touches them. */
SCENE(only_copy_dies_untouched) {
    if (role == 1) memset(s->bulk, 7, BULK / 4);
    if (role) return;
    pthread_join(threads[1], NULL), threads[1] = 0, tell("drop-1"), hear("did-drop-1"), sleep(5);
    tell("touching"), expect_bulk(s->bulk, BULK / 4, 7);
}

SCENE(idle_machine_dies_in_a_job_that_runs_ahead) {
    if (role == 0) tell("kill-3");
    hear("never");
}

SCENE(unwary_program_ends_with_its_thread) {
    if (role == 1) die();
    if (role == 0) pthread_join(threads[1], NULL), EXPECT(!"the join returned", 1);
}

/* Each role in turn changes what belongs to the whole program. */
SCENE(settings_belong_to_all) {
    char name[16], here[PAGE];
    for (int turn = 1; turn <= 9; turn++) {
        int mine = role == turn % ROLES;
        sprintf(name, "room%d", turn);
        if (mine) EXPECT(mkdir(name, 0700) || chdir(name) || setenv("ROOM", name, 1), 0), umask(turn);
        meet();
        EXPECT(strcmp(strrchr(getcwd(here, PAGE), '/') + 1, name), 0), EXPECT(strcmp(getenv("ROOM") ?: "", name), 0);
        struct stat about;
        sprintf(name, "file%d", role);
        EXPECT(close(open(name, O_CREAT, 0777)) || stat(name, &about), 0), EXPECT(about.st_mode & 0777, 0777 & ~turn);
        meet();
        if (role == (turn + 1) % ROLES) EXPECT(chdir(".."), 0);
        meet();
    }
}
