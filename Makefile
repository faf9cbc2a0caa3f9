# `make demo` shows lockclock at work, and `make test` runs every test.

CARGO  ?= cargo
CFLAGS ?= -O3 -Wall -Wextra

.PHONY: all test lint clean

all:
	$(CARGO) build --release --workspace

test: all
	$(CARGO) test --release --workspace

lint:
	$(CARGO) fmt --all --check
	$(CARGO) clippy --workspace --all-targets -- -D warnings

clean:
	$(CARGO) clean
	rm -rf build
