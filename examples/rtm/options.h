// The command line of both imaging programs.
#pragma once

#include <getopt.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>

enum { MAX_SHOTS = 1024, MAX_WORKERS = 4096, MIN_CELLS = 96, MAX_CELLS = 1 << 15 };

// The image is locked, and the wavefields are dealt out, in tiles of this many columns.
enum { TILE = 16 };

typedef struct {
    int width, depth;  // in cells
    int shots;
    int team;     // workers that step one shot together
    int threads;  // of the threads program; ranks are counted by `lockclock run`
    bool progress;
    const char *picture;
} Options;

static void usage(const char *program) {
    fprintf(stderr,
            "usage: %s [OPTIONS]\n"
            "  --width N    cells of 10 m along the surface, a multiple of %d (768)\n"
            "  --depth N    cells of 10 m downwards (288)\n"
            "  --shots N    shots to migrate (24)\n"
            "  --team N     workers that step one shot together (2)\n"
            "  --threads N  workers of the threads program (8)\n"
            "  --out FILE   the picture (rtm.png)\n"
            "  --progress   print a bar to stderr after each shot\n",
            program, TILE);
    exit(2);
}

static int number_between(const char *name, int least, int most) {
    char *end;
    long number = strtol(optarg, &end, 10);
    if (*end || number < least || number > most) {
        fprintf(stderr, "--%s takes a number from %d to %d\n", name, least, most);
        exit(2);
    }
    return number;
}

static Options parse_options(int argc, char **argv) {
    static const struct option known[] = {
        {"width", required_argument, NULL, 'w'},   {"depth", required_argument, NULL, 'd'},
        {"shots", required_argument, NULL, 's'},   {"team", required_argument, NULL, 't'},
        {"threads", required_argument, NULL, 'n'}, {"out", required_argument, NULL, 'o'},
        {"progress", no_argument, NULL, 'p'},      {NULL, 0, NULL, 0},
    };
    Options options = {.width = 768, .depth = 288, .shots = 24, .team = 2, .threads = 8, .picture = "rtm.png"};
    for (int letter; (letter = getopt_long(argc, argv, "", known, NULL)) != -1;) {
        switch (letter) {
        case 'w': options.width = number_between("width", MIN_CELLS, MAX_CELLS); break;
        case 'd': options.depth = number_between("depth", MIN_CELLS, MAX_CELLS); break;
        case 's': options.shots = number_between("shots", 1, MAX_SHOTS); break;
        case 't': options.team = number_between("team", 1, MAX_WORKERS); break;
        case 'n': options.threads = number_between("threads", 1, MAX_WORKERS); break;
        case 'o': options.picture = optarg; break;
        case 'p': options.progress = true; break;
        default: usage(argv[0]);
        }
    }
    if (optind < argc || options.width % TILE) usage(argv[0]);
    return options;
}

// For memory that the program cannot do without.
static void *or_exit(void *memory) {
    if (memory) return memory;
    perror("rtm: no memory");
    exit(1);
}
