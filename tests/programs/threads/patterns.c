/* Threads match a pattern that `main` has had PCRE2 compile to machine code. It declares what it needs, so only the library is needed. */
#include "common.h"

void *pcre2_compile_8(const char *, size_t, uint32_t, int *, size_t *, void *), *pcre2_match_data_create_8(uint32_t, void *);
int pcre2_jit_compile_8(void *, uint32_t), pcre2_jit_match_8(void *, const char *, size_t, size_t, uint32_t, void *, void *);
int pcre2_match_8(void *, const char *, size_t, size_t, uint32_t, void *, void *);
void pcre2_code_free_8(void *);

static void *pattern;

static void *match(void *unused) {
    void *found = pcre2_match_data_create_8(2, NULL);
    printf("%d ", pcre2_jit_match_8(pattern, "a haystack", 10, 0, 0, found, NULL));
    printf("%d\n", pcre2_match_8(pattern, "a needle", 8, 0, 0, found, NULL));
    pcre2_code_free_8(pattern);
    return unused;
}

int main(void) {
    int error;
    size_t place;
    CHECK((pattern = pcre2_compile_8("h(a+)y", 6, 0, &error, &place, NULL)) && pcre2_jit_compile_8(pattern, 1) == 0);
    finish(start(match, NULL));
}
