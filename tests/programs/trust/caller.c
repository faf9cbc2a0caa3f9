/* caller library|generated SCENE: marked code that calls unknown code at the moment which the scene names. */
#include "generate.h"
#include <iconv.h>
#include <omp.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

Doubler twice;

static int is_generated;
static sem_t done;

static void call(void) {
    static __thread Doubler *doubler;
    if (!doubler) doubler = is_generated ? generate() : twice;
    assert(doubler(21) == 42);
}

static void *run(void *work) {
    ((void (*)(void))work)();
    return NULL;
}

static pthread_t start(void (*work)(void)) {
    pthread_t thread;
    assert(pthread_create(&thread, NULL, run, work) == 0);
    return thread;
}

static void await_done(void) {
    while (sem_wait(&done) != 0) {}
}

static void beside_a_thread(void (*work)(void)) {
    pthread_t thread = start(await_done);
    work();
    sem_post(&done);
    pthread_join(thread, NULL);
}

static void region(int caller) {
#pragma omp parallel num_threads(3)
    if (omp_get_thread_num() == caller) call();
}

static void nothing(void) {}

static void have_descendants(void) {
    beside_a_thread(nothing);
    region(-1);
}

static void call_in_child(void) {
    int status;
    if (fork() == 0) {
        call();
        execlp("true", "true", NULL);
    }
    assert(wait(&status) > 0 && status == 0);
}

static void have_libc_load(void) { assert(iconv_open("EUC-JP", "UTF-8") != (iconv_t)-1); }

static void handle(int signal) { call(); }

static void call_in_handler(void) {
    signal(SIGUSR1, handle);
    raise(SIGUSR1);
}

static void await_gate(void) {
    fputs("at the gate\n", stderr);
    while (access("gate", F_OK) != 0) usleep(10000);
}

static void call_after_gate(void) {
    await_gate();
    call();
}

int main(int count, char **arguments) {
    const char *scene = arguments[2];
    is_generated = strcmp(arguments[1], "generated") == 0;
    sem_init(&done, 0, 0);
    call();
    if (strcmp(scene, "serial-phases") == 0) {
        for (int round = 0; round < 3; round++) {
            region(-1);
            call();
            pthread_join(start(have_descendants), NULL);
            call();
        }
    } else if (strcmp(scene, "exit-beside-a-thread") == 0) {
        start(await_done);
    } else if (strcmp(scene, "libc-loads") == 0) {
        beside_a_thread(have_libc_load);
    } else if (strcmp(scene, "in-a-child") == 0) {
        beside_a_thread(call_in_child);
    } else if (strcmp(scene, "beside-a-thread") == 0) {
        beside_a_thread(nothing);
        call();
        beside_a_thread(call);
    } else if (strcmp(scene, "in-threads") == 0) {
        pthread_t threads[] = {start(call), start(call), start(call)};
        for (int i = 0; i < 3; i++) pthread_join(threads[i], NULL);
    } else if (strcmp(scene, "in-a-leader") == 0 || strcmp(scene, "in-a-team") == 0) {
        region(-1);
        call();
        region(strcmp(scene, "in-a-team") == 0);
        region(-1);
    } else if (strcmp(scene, "errors-to-output") == 0) {
        dup2(STDOUT_FILENO, STDERR_FILENO);
        beside_a_thread(call);
    } else if (strcmp(scene, "in-a-handler") == 0) {
        beside_a_thread(call_in_handler);
    } else if (strcmp(scene, "late-beside-a-thread") == 0) {
        beside_a_thread(call_after_gate);
    } else {
        assert(strcmp(scene, "late-alone") == 0);
        beside_a_thread(await_gate);
        call();
    }
    puts("done");
}
