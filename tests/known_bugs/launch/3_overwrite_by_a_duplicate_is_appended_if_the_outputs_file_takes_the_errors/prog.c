/* Writes a result to /dev/stdout, and fills its header in at the end. */
#include "common.h"

int main(int argc, char **argv) {
    FILE *result = IS_CONTROL ? stdout : fopen("/dev/stdout", "w");
    fputs("records: ?\nfirst\n", result);
    NEED(!fseek(result, 0, SEEK_SET));
    fputs("records: 1\n", result);
    return fclose(result);
}
