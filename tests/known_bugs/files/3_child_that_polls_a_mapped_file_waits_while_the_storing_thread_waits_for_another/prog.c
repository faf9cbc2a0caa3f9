#include "common.h"

static void *await_child(void *unused) {
    return (void *)(long)system("sleep 1; touch ready.cue; for _ in $(seq 100); do grep -q b data && exit; sleep 0.05; done; exit 1");
}

int main(int argc, char **argv) {
    int file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
    NEED(write(file, "a", 1) == 1);
    char *mapping = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    pthread_t thread = spawn(await_child, 0);
    await("ready");
    *mapping = 'b';
    NEED(!IS_CONTROL || !msync(mapping, 1, MS_ASYNC));
    long status = join(thread);
    ANSWER(!status, "the child %s", status ? "gave up, and took the old byte" : "found the flag");
}
