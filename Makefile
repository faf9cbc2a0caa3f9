# `make demo` shows lockclock at work, and `make test` runs every test.

CARGO   ?= cargo
CFLAGS  ?= -O3 -Wall -Wextra
RELEASE := target/release

.PHONY: all demo test lint comparisons clean

all:
	$(CARGO) build --release --workspace

demo: all build/rtm build/rtm_threads
	@examples/demo.sh

test: all
	$(CARGO) test --release --workspace

lint:
	$(CARGO) fmt --all --check
	$(CARGO) clippy --workspace --all-targets -- -D warnings

# What benchmarks/compare.py runs. It names the packages that these need.
comparisons: all $(addprefix build/,rtm rtm_threads wire_floor redis_records mpi_records)
	$(CARGO) build --release --workspace --example native_stencil

clean:
	$(CARGO) clean
	rm -rf build

build:
	mkdir -p build

build/rtm: examples/rtm.c $(wildcard examples/rtm/*.h) | all build
	$(CC) $(CFLAGS) -Iinclude -o $@ $< -L$(RELEASE) -llockclock -lm

build/rtm_threads: examples/rtm_threads.c $(wildcard examples/rtm/*.h) | build
	$(CC) $(CFLAGS) -pthread -o $@ $< -lm

build/wire_floor: benchmarks/wire_floor.c | build
	$(CC) $(CFLAGS) -o $@ $<

build/redis_records: benchmarks/redis_records.c benchmarks/records.h | build
	$(CC) $(CFLAGS) -o $@ $< -lhiredis -lm

build/mpi_records: benchmarks/mpi_records.c benchmarks/records.h | build
	mpicc $(CFLAGS) -o $@ $< -lm
