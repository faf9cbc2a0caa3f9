/* Knows the end of a transfer by its signal's code, as the example in aio(7) does. */
#include <aio.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t code;
static void note(int number, siginfo_t *info, void *context) { code = info->si_code; }

static void *save(void *unused) {
    struct aiocb request = {.aio_fildes = creat("trace", 0644), .aio_buf = "shot", .aio_nbytes = 4};
    request.aio_sigevent = (struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1};
    aio_write(&request);
    while (!code) usleep(1000);
    return NULL;
}

int main(void) {
    pthread_t thread;
    sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = note, .sa_flags = SA_SIGINFO}, NULL);
    if (!pthread_create(&thread, NULL, save, NULL)) pthread_join(thread, NULL);
    printf("%s si_code is %d, and SI_ASYNCIO is %d\n", code == SI_ASYNCIO ? "RIGHT" : "WRONG", code, SI_ASYNCIO);
}
