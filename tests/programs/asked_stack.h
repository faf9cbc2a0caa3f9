/* Handlers run on the stacks that they ask for. The includer defines CHECK, and says what a handler is to do with shared memory. */
#include <semaphore.h>
#include <setjmp.h>
#include <signal.h>

/* The stack is as small as programs commonly make it. What lies below it must stay as it is. */
enum { ASKED_BYTES = 8192, NESTING_BYTES = 64 << 10, MOAT_BYTES = 64 << 10, JUMPS = 3000 };

static void use_memory_in_handler(void);

static __thread stack_t asked;
static __thread char *volatile frames[NSIG];
static __thread sigjmp_buf way_out;

static int is_on_asked(char *frame) { return (size_t)(frame - (char *)asked.ss_sp) < asked.ss_size; }

static void note_own_frame(int signal) {
    frames[signal] = __builtin_frame_address(0);
    use_memory_in_handler();
}

static void nest(int signal) {
    volatile char kept[512];
    stack_t now;
    for (size_t i = 0; i < sizeof kept; i++) kept[i] = (char)i;
    CHECK(sigaltstack(NULL, &now) == 0 && now.ss_flags == SS_ONSTACK && now.ss_sp == asked.ss_sp);
    CHECK(sigaltstack(&asked, NULL) == -1 && errno == EPERM);
    CHECK(raise(SIGUSR2) == 0 && raise(SIGUSR1) == 0);
    CHECK(is_on_asked(frames[SIGUSR1]) && frames[SIGUSR1] < (char *)kept);
    for (size_t i = 0; i < sizeof kept; i++) CHECK(kept[i] == (char)i);
    note_own_frame(signal);
}

static void jump_out(int signal) {
    frames[signal] = __builtin_frame_address(0);
    siglongjmp(way_out, 1);
}

static void choose(int signal, void (*handler)(int), int flags) {
    CHECK(sigaction(signal, &(struct sigaction){.sa_handler = handler, .sa_flags = flags}, NULL) == 0);
}

static void choose_handlers(void) {
    choose(SIGUSR1, note_own_frame, SA_ONSTACK);
    choose(SIGUSR2, note_own_frame, 0);
    choose(SIGWINCH, nest, SA_ONSTACK);
    choose(SIGSEGV, jump_out, SA_ONSTACK);
}

static void ask_for(char *memory, size_t bytes) {
    asked = (stack_t){.ss_sp = memory + MOAT_BYTES, .ss_size = bytes};
    CHECK(sigaltstack(&asked, NULL) == 0);
}

/* `memory` has MOAT_BYTES and NESTING_BYTES. */
static void take_signals_on(char *memory) {
    memset(memory, 0x5a, MOAT_BYTES);
    CHECK(sigaltstack(&(stack_t){.ss_sp = memory, .ss_size = 100}, NULL) == -1 && errno == ENOMEM);
    ask_for(memory, ASKED_BYTES);
    for (int i = 0; i < 3; i++) {
        CHECK(raise(SIGUSR1) == 0 && is_on_asked(frames[SIGUSR1]));
        CHECK(raise(SIGUSR2) == 0 && !is_on_asked(frames[SIGUSR2]));
        use_memory_in_handler();
    }
    for (volatile int i = 0; i < JUMPS; i++) {
        frames[SIGSEGV] = NULL;
        if (!sigsetjmp(way_out, 1)) *(volatile char *)frames[SIGSEGV] = 1;
        CHECK(is_on_asked(frames[SIGSEGV]));
    }
    ask_for(memory, NESTING_BYTES);
    CHECK(raise(SIGWINCH) == 0 && is_on_asked(frames[SIGWINCH]));
    CHECK(sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, NULL) == 0);
    CHECK(raise(SIGUSR1) == 0 && !is_on_asked(frames[SIGUSR1]));
    for (size_t i = 0; i < MOAT_BYTES; i++) CHECK(memory[i] == 0x5a);
}

/* The second stack lies above the frame to which its handler jumps. */
static void *take_signals(void *unused) {
    char local[MOAT_BYTES + NESTING_BYTES], *block = malloc(sizeof local);
    take_signals_on(block);
    take_signals_on(local);
    free(block);
    return unused;
}

/* How often one call of that runs `use_memory_in_handler`. */
enum { USES = 2 * (3 * 3 + 3 + 1) };
