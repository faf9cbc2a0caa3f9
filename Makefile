# `make demo` shows lockclock at work, and `make test` runs the tests.

CARGO   ?= cargo
MATURIN ?= maturin
PREFIX  ?= $(HOME)/.local
CFLAGS  ?= -O3 -Wall -Wextra
RELEASE := target/release
TESTED_PROFILE ?= quick
WHEEL_PROFILE  ?= release
WHEELS         ?= build/wheels
SEEDS          ?= 5000
# Every rule takes what it has built from here, whatever the environment or Cargo's configuration says.
export CARGO_TARGET_DIR := $(CURDIR)/target
WRAPPERS  := $(shell cat crates/cli/one-word.names)
MARKED_CC := LOCKCLOCK_CC="$(CC)" target/quick/lockclock cc

.PHONY: all quick quick-product demo product library install wheel uninstall test-binaries test test-long soak test-costs needs privileged-tests known-bugs known-issues random fuzz lint advisories yardsticks comparisons clean

# With link-time optimisation, which takes minutes: for benchmarks.
all:
	$(CARGO) build --release --workspace

# Without it, for the tests. Some of those run the examples.
quick:
	$(CARGO) build --profile quick --workspace --lib --bins --examples

quick-product:
	$(CARGO) build --profile quick -p lockclock-cli -p lockclock-preload

demo: build/rtm_openmp
	@examples/demo.sh

# The command and its library, without the simulator and the other tools of the tests.
product:
	$(CARGO) build --release -p lockclock-cli -p lockclock-preload

library:
	$(CARGO) build --release -p lockclock-preload

install: product
	install -D -m 755 -t $(DESTDIR)$(PREFIX)/bin $(RELEASE)/lockclock
	for name in $(WRAPPERS); do install -m 755 crates/cli/one-word.sh $(DESTDIR)$(PREFIX)/bin/$$name || exit; done
	install -D -m 755 -t $(DESTDIR)$(PREFIX)/lib $(RELEASE)/liblockclock.so
	install -D -m 644 -t $(DESTDIR)$(PREFIX)/include include/lockclock.h
	install -d $(DESTDIR)$(PREFIX)/lib/pkgconfig $(DESTDIR)$(PREFIX)/lib/lockclock
	ln -sf ../liblockclock.so $(DESTDIR)$(PREFIX)/lib/lockclock/
	sed -e "s|@PREFIX@|$$(realpath -ms $(PREFIX))|" -e "s|@VERSION@|$$($(RELEASE)/lockclock --version | cut -d' ' -f2)|" \
		include/lockclock.pc.in > $(DESTDIR)$(PREFIX)/lib/pkgconfig/lockclock.pc
	$(RELEASE)/lockclock manual $(DESTDIR)$(PREFIX)/share

# For `pip install`. maturin builds the command, and adds the library, the header and the scripts from build/wheel.
wheel: $(if $(filter quick,$(WHEEL_PROFILE)),quick,library)
	install -D -m 755 -t build/wheel/data/lib target/$(WHEEL_PROFILE)/liblockclock.so
	strip --strip-debug build/wheel/data/lib/liblockclock.so
	install -D -m 755 -t build/wheel/data/lib/lockclock build/wheel/data/lib/liblockclock.so
	install -D -m 644 -t build/wheel/data/include include/lockclock.h
	for name in $(WRAPPERS); do install -D -m 755 crates/cli/one-word.sh build/wheel/scripts/$$name || exit; done
	$(MATURIN) build --profile $(WHEEL_PROFILE) --out "$(WHEELS)"

uninstall:
	cd $(DESTDIR)$(PREFIX) && rm -f bin/lockclock $(addprefix bin/,$(WRAPPERS)) \
		lib/liblockclock.so lib/lockclock/liblockclock.so include/lockclock.h lib/pkgconfig/lockclock.pc \
		share/man/man1/lockclock.1 share/man/man1/lockclock-*.1 share/bash-completion/completions/lockclock \
		share/zsh/site-functions/_lockclock share/fish/vendor_completions.d/lockclock.fish

# The unit tests, the simulator with its planted bugs, and the end-to-end tests' own code.
TEST_BUILD := --workspace --features lockclock-sim/planted-bugs
test-binaries:
	$(CARGO) test --no-run --profile sim $(TEST_BUILD) --lib --bins --tests

# The seeds follow from the code, so that a run can be repeated. ONLY=TEXT keeps the tests whose names have that text.
export TEST_SEED ?= $(shell find crates -name '*.rs' | LC_ALL=C sort | xargs cat | cksum | cut -d' ' -f1)
QUEUE := TESTED_PROFILE=$(TESTED_PROFILE) tests/scripts/test_queue.py
QUEUED = --cargo-profile sim $(TEST_BUILD) --lib --bins --tests $(ONLY)

# What is missing is said first, to fail early, and again last, where it is seen.
test: needs quick test-binaries
	$(if $(ONLY),,$(CARGO) test --quiet --doc --profile sim $(TEST_BUILD))
	$(QUEUE) short $(QUEUED)
	@tests/scripts/needs.sh

# The repeats that inject no fault, the known bugs, and older kernels.
test-long: needs quick test-binaries
	$(QUEUE) long $(QUEUED)

# The tests of `make test` with fresh seeds, under overload, until it is interrupted.
soak: needs quick test-binaries
	$(QUEUE) soak $(QUEUED)

# Takes what each test has cost in the runs since the last time into tests/costs.tsv.
test-costs:
	$(QUEUE) learn

needs:
	@tests/scripts/needs.sh

# These two need root. The first must pass, and the second is expected to show its bugs.
privileged-tests: quick
	tests/scripts/cases.py privileged target/quick/lockclock

known-bugs: quick
	tests/scripts/cases.py known_bugs target/quick/lockclock

known-issues:
	tests/scripts/known_issues.py

# Random programs on real processes, with fresh seeds. Each takes about a second of one core.
random: quick
	target/quick/lockclock-random $(SEEDS) --jobs $$((($$(nproc) + 1) / 2))

fuzz:
	fuzz/run.sh

lint:
	$(CARGO) fmt --all --check
	$(CARGO) clippy --workspace --all-targets -- -D warnings
	$(CARGO) clippy --package lockclock-sim --features planted-bugs -- -D warnings
	RUSTDOCFLAGS="-D warnings" $(CARGO) doc --workspace --no-deps --document-private-items
	$(CARGO) deny check bans licenses sources
	tests/scripts/known_issues.py --check
	tests/scripts/manual.py

# Apart from `lint`, because it downloads a database.
advisories:
	$(CARGO) deny check advisories

# Ordinary threads programs that stand for solvers. They run natively too.
YARDSTICKS := $(addprefix build/,wave survey snapshots model hoard barriers one_record shapes)
LOCK_YARDSTICKS := build/habits build/chores
yardsticks: $(YARDSTICKS) $(LOCK_YARDSTICKS)

# What benchmarks/compare.py runs. It names the packages that these need.
comparisons: all $(addprefix build/,sweep rtm rtm_threads threads_records wire_floor redis_records mpi_records mpi_wave)
	$(CARGO) build --release --workspace --example native_stencil

clean:
	$(CARGO) clean
	rm -rf build

build:
	mkdir -p build

build/rtm: examples/rtm.c $(wildcard examples/rtm/*.h) | quick-product build
	$(MARKED_CC) $(CFLAGS) -o $@ $< -llockclock -lm

build/rtm_openmp: examples/rtm_openmp.c $(wildcard examples/rtm/*.h) | quick-product build
	$(MARKED_CC) $(CFLAGS) -Wno-unused-function -fopenmp -o $@ $< -lm

build/rtm_threads: examples/rtm_threads.c $(wildcard examples/rtm/*.h) | quick-product build
	$(MARKED_CC) $(CFLAGS) -pthread -o $@ $< -lm

$(LOCK_YARDSTICKS): benchmarks/sections.h
$(YARDSTICKS) $(LOCK_YARDSTICKS) build/cliffs: build/%: benchmarks/%.c benchmarks/common.h | quick-product build
	$(MARKED_CC) $(CFLAGS) -pthread -o $@ $< -lm

# The same for OpenMP.
OPENMP_YARDSTICKS := build/solver build/gradient
yardsticks: $(OPENMP_YARDSTICKS)
$(OPENMP_YARDSTICKS): build/%: benchmarks/%.c benchmarks/common.h | quick-product build
	$(MARKED_CC) $(CFLAGS) -fopenmp -o $@ $< -lm

build/wire_floor: benchmarks/wire_floor.c | build
	$(CC) $(CFLAGS) -o $@ $< -lm

build/threads_records: benchmarks/threads_records.c benchmarks/records.h | quick-product build
	$(MARKED_CC) $(CFLAGS) -pthread -o $@ $< -lm

build/redis_records: benchmarks/redis_records.c benchmarks/records.h | build
	$(CC) $(CFLAGS) -o $@ $< -lhiredis -lm

build/mpi_records: benchmarks/mpi_records.c benchmarks/records.h | build
	mpicc $(CFLAGS) -o $@ $< -lm

build/mpi_wave: benchmarks/mpi_wave.c benchmarks/common.h | build
	mpicc $(CFLAGS) -o $@ $< -lm

build/sweep: benchmarks/sweep.c | quick-product build
	$(MARKED_CC) $(CFLAGS) -o $@ $< -llockclock
