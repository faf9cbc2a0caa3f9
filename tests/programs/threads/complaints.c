/* Between a failure of the loader's and the use of its text, a thread calls functions that it has never called. */
#include "common.h"
#include <dlfcn.h>

static void *complain(void *unused) {
    CHECK(!dlopen("libaccelerator.so", RTLD_NOW));
    fputs("no accelerator: ", stdout);
    const char *text = dlerror();
    CHECK(text);
    fputc('"', stdout), free(strndup(text, 20)), puts(text);
    CHECK(!dlerror() && !dlsym(RTLD_DEFAULT, "accelerate"));
    fwrite("no function\n", 1, 12, stdout);
    CHECK((text = dlerror()) && strstr(text, "accelerate"));
    return unused;
}

int main(void) {
    complain(NULL);
    finish(start(complain, NULL));
}
